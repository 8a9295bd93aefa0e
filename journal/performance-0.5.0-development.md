# Figures of development builds of 0.5.0

This was the performance page before the [final runs](../docs/performance.md). It keeps the measurements that were not repeated, and the layouts of earlier releases.

[Benchmarks](../docs/contributors/benchmarks.md) describes the workloads and the method. Latency runs from the scheduled keystroke to its application at another client, and is given in ms for the worst class of documents.
A list of figures has one per run, and **misses are bold.**

## One machine

These ran on virtual machines with 32 AMD EPYC cores, over loopback, on JDK 17 with the defaults. The load generators shared the machine. Commands follow `./lattice bench`.

### A quarter of the peak

100,000 connections and 15,650 keystrokes/s with presence, after a 15 s warm-up in which everyone starts typing at once:

```sh
./lattice bench peak --scale 0.25 --duration 20s --set gateways=10 --set connectionsPerSecond=10000 \
  --set stored.documents=6000 --set stored.characters=1000 --set stored.largeDocuments=100 --seed 270110
```

Three runs of `9cf89607` alternated with the servers of 0.4.0 (`--server-release`), under the same generator. All were valid, kept promises 1 to 4, and lost no connection.

| | Target | 0.5.0 | 0.4.0 |
|---|---|---|---|
| p50 | | 36, 35, 35 | 35, 34, 34 |
| p99 | 50 | 46.4, 46.4, 45.8 | **57.3,** 49.0, **50.6** |
| p99 with the first seconds | 100 | 47, 47, 47 | **635, 181, 260** |
| Server CPU per keystroke, in µs | Half of 0.4.0's | **379, 377, 363** | 485, 389, 400 |
| Cores of the gateways | | 3.3, 3.2, 3.2 | 4.8, 3.8, 3.7 |
| Cores of the sequencers | | 2.5, 2.6, 2.4 | 2.6, 2.1, 2.4 |
| Cold open of 350,000 characters, p99 | 150 | 41, 42, 37 | 46, 37, 43 |
| CPU seconds that the host withheld | | 15, 3, 2 | 44, 3, 2 |

The CPU is **0.97 and 0.91** of 0.4.0's in the two undisturbed pairs. The gateways' sends alone take [1.8 cores in the kernel](gateway-roofline.md), and the sequencers are [no cheaper](sequencer-cpu.md) than 0.4.0's.
With `--tls`, one run of a slightly earlier build had a p99 of 49.6 ms at 447 µs, 1.21 times its plain run (target: 1.25).

### Sites and faults

One run each, on `59101a2a`.

| Command | Target | Measured |
|---|---|---|
| `three-sites`, with the options above and `connectionsPerSecond=1500` | p99 200 ms | p50 174; p99 **297,** and **561** with the first seconds, on 9.9 server cores. **Invalid:** the relays sent 24% of the clients' packets over 5 ms late. Promises 1 to 4 held |
| `lost-site --scale 0.1`, with an outage of 2 minutes | [Pauses and p99](../docs/contributors/benchmarks.md#built-in-workloads) | **No result:** a timeout of 370 s ended the run during its verification. The journal has [smaller runs](delegates.md#measurements) |
| `hot-room --duration 20s --fault kill-owner` | Longest pause 0.5 s | 0.15 s. p99 was 61 ms during the fault, and 55 ms outside it |
| `reconnect-storm` | 10,000 clients resume without a snapshot read | No read, and a longest pause of 1.4 s. Conflict checks can read snapshots too, and are counted separately |

### Four server cores

[peer-bench](../bench/peer-adapter/README.md) ran on [late development builds](sequencer-cpu.md) of 0.5.0, and on 0.4.0 on another machine. The peers, which keep documents in memory only, were not run again.

| Load | Target | 0.5.0 | 0.4.0 |
|---|---|---|---|
| 300 typists: p99; server cores | Half of Hocuspocus's 38 to 51 ms, on its 0.6 to 0.8 cores | **30, 37; 1.46, 1.51** | **29; 1.47** |
| 40,000 edits/s: p99 | 200 | **647** | **1,229** |
| 60,000 edits/s: p99 | 200 | **2,884, 3,300** | Not run |

## Other measurements

These were taken on development builds of 0.5.0, on a few cores, mostly of a machine that had other work. The linked entries have the methods.

| Load | Target | Measured | Runs |
|---|---|---|---|
| `hot-room --set groups.0.typists=1000`, on an idle machine of 32 cores | p99 100 ms | 53 ms, on 1.8 server cores | 1 |
| `hot-room-suggesting`, alternating with `hot-room` on the same. The host withheld CPU in the first three of the six runs | p99 within 20% | 32, 19, 18 ms against 84, 21, 17 | 3 each |
| `audience`, with 20,000 viewers, on the same | p99 100 ms | 83 ms, and 86 with the first seconds, on 4.5 server cores | 1 |
| [300 typists and 500 comments](comments.md#measurements), on 4 cores | p99 within 20% of plain typing | 24, 40, 32, 33 ms, against 29, 36, 38, 37 | 4 pairs |
| [Conflict lists and freezes](detector-cost.md#on-a-cluster) among 300 typists, also after a failover | 200 ms | Lists 45 to **286 ms;** freezes 48 to **321 ms** | 1 |
| A [listing](listing-and-change-feed.md#measurements) of 2 million short documents, with 256 and 8,192 shards, on 3 cores | 100 ms a page | p50 9 to 33 ms, at most 67. After a start **152 ms and 1.3 s.** Pages of 1,000 long contracts: up to **145 ms** | 1 each |
| The [change feed](listing-and-change-feed.md#measurements) through a paused and a killed sequencer | 5 s behind | At most 1.8 s | 1 |
| [Keystrokes beside an import](compressed-values.md#imports) of 755 contracts/s, on 4 cores | p99 200 ms | 74 ms | 1 |
| Cold read of 350,000 characters, [without the page cache](compressed-values.md#a-store-beyond-the-page-cache), among 200,000 contracts | p99 150 ms | 22 ms | 1 |
| [Typing lost with every node](compressed-values.md#the-loss-of-every-node) | 10 s | 1.1 s | 1 |
| A [restore](../docs/operators/disaster-recovery.md#restore-a-cluster), on 4 cores | 2 million contracts in 20 minutes | 200,000 in 120 s, which extrapolates to 20 minutes | 1 |

## Real machines

`peak` is 400,000 connections, 60,000 keystrokes/s and 5.4 million deliveries/s. These runs were on virtual machines whose traffic passes through a user-space tunnel on their own cores.

### Three sites

Sites were 15 ms apart, and clients 80 ms away on TLS. The 150 server cores were 3 coordinators of 1, 9 sequencers of 4 and 37 gateways of 3. An archiver ran, and 400,000 contracts of real length were stored, **not the target's 2 million.**
The build was `995dcaa5` on JDK 25, which precedes the last changes to batching. The hosts withheld 9% of the median server's CPU, and up to 60%. Each load ran once, and **both runs are invalid,** because the generators lagged by 31 and 38 ms.
The [journal](three-site-peak.md) has the stages of a keystroke, and two earlier runs that collapsed.

| Figure | Target | Measured |
|---|---|---|
| p50; p99; p99 with the first seconds | p99 200 ms | 179; **538; 591** |
| The same for the [floor](../docs/contributors/benchmarks.md#the-floor), on those machines | | 143; 722; 558 |
| Cores used; packets per keystroke at the gateways; traffic between sites | | 28.5; 25; 67 MB/s |
| Cold open of 350,000 characters, p99 | 150 ms and the round trips | **1,362** |
| A site is cut off for 90 s: longest pause of a typist; of a reader | 4 s; 8 s | **7.4 s; 10.4 s** |
| p99 of that run, without the 10 s after the cut | 200 ms | **840** |
| The worst second of its return | 200 ms | **1,987** |

No edit was lost, duplicated or reordered. The reader's pause broke promise 4.

### One site

These runs are of earlier releases, and stored short documents, with a median of 1,000 characters. The target is a p99 under 200 ms with the first seconds.

| Release | Load | Server cores: allocated; used | p50 | p99 with the first seconds |
|---|---|---|---|---|
| [0.3.0](performance-0.3.0.md#a-cluster-at-peak-load) | The peak in one site, without TLS to clients | 211; 19 to 22 | 41, 44, 48 | 66, 75, 123 |
| 0.3.0 | The same | 111; 19 | 73 | **205** |
| [0.2.0](performance-0.3.0.md#1000-machines), on 1,000 machines | The peak in one site, without presence | 40 gateways | 66 | **205** |
| 0.2.0, with `--flush-interval 50ms` | 1,000,000 connections and 300,000 keystrokes/s | 263 machines | 65 | 189 |

All of them kept promises 1 to 4. At the peak on 211 cores, 0.3.0 had [these faults](performance-0.3.0.md#faults-at-peak-load), once each:

| Fault | Target | Measured on 0.3.0 |
|---|---|---|
| A zone is cut off for 20 s | Longest pause 4 s for a typist, and 8 s for a reader | **4.4 s;** 5.8 s |
| A gateway machine is cut off | 3 s; 7 s | 1.0 s; 5.7 s |
| An owner is killed | Longest pause 0.5 s | 0.45 s |
| An owner or a gateway stalls for 500 ms of every 3 s | p99 200 ms from 15 s | 75 ms |
| A rolling upgrade of all 55 nodes | p99 200 ms in every second | **202 ms** in the worst |

## Sizing

Start with 3 coordinators, 2 gateways and 3 sequencers, or 4 sequencers to replace a lost one without an operator. From six sequencers, use [cells](../docs/operators/runbook.md#cells), each with at least three gateways.
For larger loads, scale from a layout that kept all five promises [on an earlier release](#real-machines), in one site and without TLS to clients:

| Load | Sequencers | Gateways | Release | With a zone to spare |
|---|---|---|---|---|
| 400,000 connections, 60,000 keystrokes/s | 12, in 4 cells | 40 | 0.3.0 | The same |
| 1,000,000 connections, 300,000 keystrokes/s | 60, in 20 cells, with `--flush-interval 50ms` | 200 | 0.2.0 | 90 and 300 |

The first layout kept the promises without one of its three zones, at 1.76 keys/s. On about half of its cores, the peak broke promise 5. The reserve of the second is calculated: two zones then hold the measured layout.

| Node | Carries in those layouts | Its process, and its whole machine, in the second | Give it |
|---|---|---|---|
| Gateway | 5,000 to 10,000 connections, 1,500 keystrokes/s, 135,000 deliveries/s | 0.3 and 1.5 cores; 0.6 GB | 3 cores, 2 GB, and a limit on open files of three times its usual connections |
| Sequencer | 5,000 keystrokes/s as owner, and twice that as a replica | 0.6 and 1.8 cores; 2.3 GB | 4 cores, 8 GB, and disk for three copies of every document divided among the sequencers |
| Coordinator | Up to 60 sequencers and 960 shards | 0.5 and 0.7 cores; 0.6 GB | 1 core, or 2 for 60 sequencers; 1 GB |

Packets limit a gateway before its CPU does. On that network, a machine's round trips lengthen from about 45,000 packets/s, in and out together; those of the first layout had 28,000 to 45,000, and those of the second 21,000. Many slow typists send more packets than a few fast ones.
A sequencer's `--flush-interval 30ms` halved the messages to clients in a smaller run at 5 keys/s, and can add that much latency. `lattice bench floor` shows what your own network costs.

## Not measured on 0.5.0

These have no figure on the final build: the whole peak, a lost site for 12 minutes, `agents`, a lost zone under load, stalling machines, a rolling upgrade at peak, closing calls, a browser's keystroke to paint, redlines, slow readers and the soak.
The measurements of [0.3.0 and 0.4.0](performance-0.3.0.md), [0.2.0](performance-0.2.0.md) and [0.1.0](performance-0.1.0.md) cover most of them.
On 0.3.0, a browser in a closing call painted within a p99 of 100 ms in only one run of three, a room of 2,000 typists collapsed on four cores, and a redline of a million edits took 1.5 to 9.8 s against a target of 1.

## One machine, on later builds

The first table is a quarter of the peak. The generators still ran on G1, and reached distant sites through relays.

Three runs of `327f11a3` alternated with the servers of 0.4.0 (`--server-release`). A fourth, of `09e9f4ac`, ran alone.

| Figure | Target | 0.5.0 | 0.4.0 | State |
|---|---|---|---|---|
| p99 | 50 | 66, 57, 46, 46 | 315, 73, 53 | **Missed** in the two disturbed runs |
| With the first seconds | 100 | 104, 100, 49, 49 | 998, 348, 242 | **Missed** in one |
| Server CPU per keystroke, in µs | Half | 388, 388, 391, 383 | 445, 440, 424 | **Missed** |
| With `--tls`, once | 1.25 times that half | 479, at a p99 of 61 | | **Missed** |
| CPU seconds that the host withheld | | 95, 103, 1, 1 | 148, 58, 59 | |

The gateways take 3.4 cores, of which their [sends take half](gateway-roofline.md). The sequencers take 2.6, and [conflict detection](sequencer-cpu.md#a-third-pass) is their largest part.

### Other loads

One run each of `09e9f4ac`, unless a link gives another method.

| Load | Target | Measured | State |
|---|---|---|---|
| 300 typists and 20,000 viewers | p99 100 | 85 | Met |
| 1,000 typists | p99 100 | 61 | Met |
| `rolling-restart`, at 2,500 keystrokes/s | p99 200 in every second | At most 93 | Met |
| An owner is killed in a closing call | A pause of 0.5 s | 0.2 s | Met |
| Conflict lists; refused freezes, in that call | 200 | Up to 162; up to 216, after the failover | Met; **missed** |
| A zone with 40,000 clients is killed at a quarter of the peak | p99 within 20% | Pauses of 39 s, in a run that was invalid for generator lag | **Missed** |
| `three-sites` at a quarter of the peak | p99 200 | 1,106, invalid for the lag of generators and relays | **Missed** |
| [Tables and references](editor-room-latency.md): clients; browser | Within 20% of plain text | No slower; 10% by medians | Met |
| [Suggesting with 500 comments](editor-room-latency.md): clients; browser | The same | No slower; 29% | Met; **missed** |
| [Keystroke to paint](editor-room-latency.md) in a closing call of 10 minutes | p99 100 | 356, on an overloaded host | **Missed** |

### Four server cores

[peer-bench](../bench/peer-adapter/README.md) alternated `09e9f4ac` with peers that keep documents in memory only.

| Load | Target | Lattice | Best peer | State |
|---|---|---|---|---|
| 300 typists: p99; cores | Half the peer's p99, on no more CPU | 44, 29, 38; 1.3 to 1.6 | Hocuspocus: 42; 0.65 | **Missed** |
| p99 at 24,000, 30,000, 40,000 and 60,000 edits/s | 200 at 60,000 | 90, 266, 518, 1,520 | y-websocket: 22, 143, 627, 4,230 | **Missed** |
