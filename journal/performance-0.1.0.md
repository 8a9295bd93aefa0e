# Measurements of 0.1.0, up to commit 24faa12

## One machine

Each product gets the same 4 cores of an otherwise idle virtual machine (32 AMD EPYC cores, Linux 6.18, loopback), and 28 cores drive it. Lattice runs 3 coordinators, 3 sequencers and
2 gateways there on JDK 17, with three replicas, fsync and authentication. The peers run on Node.js 24, and keep documents in memory only. Each run starts new processes, types for 5 s
and measures 10 s. Figures are the worst of three runs of `428525c`; [all runs](results-0.1.0/one-machine) are kept. "Warm" means `--jit-warmup`, which the peers have no equivalent of and were not given.

```sh
DRIVER_CORES=4-31 bench/peer-adapter/run-comparison.sh HARNESS_DIRECTORY OUTPUT_DIRECTORY
node bench/charts/plot-latency-against-load.js bench/results/one-machine/peers.csv > docs/images/latency-against-load.svg
```

| Scenario | Best peer | Lattice | Target | Result |
|---|---|---|---|---|
| 300 typists, p99 | Hocuspocus batching for 20 ms: 38, 39 and 68 ms. For 50 ms: 74 ms | 17.3 ms | Half; aim 20 ms | Met: 0.46 of the peer's best run |
| 300 typists, CPU per delivery | Hocuspocus: 1.20 to 1.33 µs at p99 74 ms | Defaults: 2.43 µs. Warm and [tuned](#tuning), with the room on one gateway: 0.63 to 0.67 µs at 67 ms | Half, at no worse p99 | At the limit when tuned (0.50); **missed** with the defaults |
| Largest room with p99 under 200 ms | Hocuspocus: 500 fails (299 ms); it passed in an earlier sitting | 1,500 (107 ms); no larger room was run | Twice; aim 1,500 | Met |
| Edits/s with p99 under 200 ms | y-websocket: 20,000 (20 ms); 24,000 passes one run of three | 40,000 (just under 200 ms); 45,000 fails. Warm, 50,000 passes two runs of three | Twice; 60,000 | Twice the peer, with no margin. 60,000 is **missed** |
| Added memory per idle connection, documents included | ShareDB: 48 to 51 kB | 24 to 27 kB | Half | **Missed** narrowly (0.54) |
| 10,000 clients resume | y-websocket: 1.04 s, 3.4 CPU s | 1.37 s, 4.8 CPU s | No slower, with an unsaturated driver | **Missed,** and the driver saturated for both |

![Worst p99 against load, for Lattice and the peers](results-0.1.0/latency-against-load.svg)

- **Lattice runs as a local cluster,** with its defaults except where a cell says otherwise. A deployed node also warms up, and starts with a larger heap (`conf/*-dedicated.jvm`),
  so the memory figure does not apply to it.
- **Memory** is the growth in resident memory after a forced collection. In total, Lattice's eight JVMs hold 1.4 GB against ShareDB's 0.8 GB, and peak at 3.3 GB under 40,000 edits/s
  against y-websocket's 1.0 GB under 20,000.
- **Near its limit, Lattice batches writes** for up to 120 ms: the median at 40,000 edits/s is 111 ms. y-websocket's is 2 ms until it saturates. It carried 30,000 on a faster machine.
- **Resuming** runs code that a cold node has not compiled yet. Warm, `09cb33b` took 1.14 s against the peer's 1.20 s. The harness does not count snapshot reads; `reconnect-storm` below does.
- The driver saturated in no typing run.
- **`8bb5f7e` repeats the first two rows** in three more runs: p99 17.3 ms against Hocuspocus's 38 to 40, and 0.66 µs at 71 ms when tuned against its 1.19 to 1.33 µs. An idle connection took 25 to 26 kB against
  ShareDB's 60 to 61 kB, so that target was met in this sitting, because the peer needed more.

`./lattice bench hot-room --duration 20s`, with all 32 cores and no warm-up, four alternating runs each:

| Commit | p99 | Server cores | CPU per delivery |
|---|---|---|---|
| `baseline` | 19.3 to 23.2 ms | 1.65 to 1.90 | 3.8 to 4.2 µs |
| `8bb5f7e` | 14.9 to 20.0 ms | 1.10 to 1.20 | 2.5 to 2.7 µs |

### Tuning

| Option | Default | Effect with 300 typists |
|---|---|---|
| `--jit-warmup 10s` | Off in a local cluster | A fifth less CPU in a node's first seconds; the node starts at least 10 s later |
| `--commit-tick 15ms` | 10 ms; 15 ms on more than 8 gateways | A tenth less CPU; p99 rises from 18 to 22 ms |
| `--commit-tick 50ms` | | About 40% less CPU than with 15 ms, at a p99 of 64 ms |
| `--poll-interval 5ms` | Off | With that tick, another 30% less CPU, for up to 10 ms more |

Each row compares single runs. No [other collector, compact object headers or the AOT cache](jvm-settings.md) did clearly better, and neither did [io_uring](wakeup-cost.md#io_uring).

## Roofline

The floor is set by socket calls. One costs about 12 µs on this machine, because a loopback `send` also runs the receiver's TCP input and wakes its core. A journal append with fsync costs
85 µs of CPU, sequencing an edit 6.5 µs, replicating it up to 13 µs, and storing it 1 µs per replica (from the benchmarks in the [journal](README.md)).

| Unit | Necessary work | Floor | Measured | Ratio |
|---|---|---|---|---|
| Delivery in a room of 300, 10 ms tick | Per second: 30,000 writes, 1,500 reads and 300 fsyncs, for 448,500 deliveries | 0.90 µs | 2.43 µs cold; 1.80 µs warm (one run of `433fd64`) | **2.7,** 2.0 |
| The same, 50 ms tick | 6,000 writes, 1,500 reads and 60 fsyncs | 0.21 µs | 0.67 µs warm | **3.2** |
| Keystroke in a three-person document | One read and 1.1 batched writes; sequencing, replication and storage | 48 µs | 84 µs cold at 40,000 edits/s; 65 µs warm at 50,000 | 1.8, 1.4 |
| p99 in a room of 300 | One tick, one fsync, and 150 writes per gateway | 12 ms | 17.3 ms | 1.4 |

CPU seconds in 10 s, in the runs above:

| Load | Gateways | Sequencers | Coordinators | Of all these, in the kernel |
|---|---|---|---|---|
| 300 typists | 6.0 to 6.4 | 3.9 to 4.2 | 0.4 | 4.9 to 6.0 |
| 300 typists, warm and tuned | 1.1 to 1.3 | 1.2 to 1.4 | 0.4 | 1.1 to 1.3 |
| 40,000 edits/s | 16.7 to 17.0 | 16.0 | 0.5 | 14.3 to 14.9 |
| 50,000 edits/s, warm | 17.3 | 13.8 to 14.3 | 0.4 | 14.9 to 15.8 |

At the default tick, the floor alone is over half of Hocuspocus's CPU per delivery, so the latency and CPU targets need different settings. The target of twice the floor is missed in a cold or tuned room:
the distance is mostly [wakeups for single keystrokes](wakeup-cost.md), and compilation when cold. Over many documents, the two gateway loops fill first. 60,000 edits/s would take 72% of four cores at the floor.

## A cluster at peak load

`peak` is 400,000 connections on 40 gateways, 60,000 keystrokes/s and 5.5 million deliveries/s, with mutual TLS between nodes, on JDK 25. [Benchmarks](../docs/contributors/benchmarks.md#distributed-runs) gives the commands,
and [the reports](results-0.1.0/cluster) are kept. Stored documents are shorter than real contracts, to fit the disks and the preload time, except for 400 to 2,000 documents of 350,000 characters. Documents with typists have real lengths.

The machines are virtual (AMD EPYC, 4 GiB per core), and their speeds differ by up to two times. Their traffic passes through a user-space tunnel on their own cores. At peak load a bare round trip between two
of them took 5 to 14 ms at the median and 14 to 36 ms at p98, against 3 ms when idle. **A keystroke makes three such round trips, so the network sets most of the latency below.**

| Server cores | Coordinators | Sequencers | Gateway machines | Generator machines | Stored documents, median length |
|---|---|---|---|---|---|
| 110 | 3 × 1 core | 9 × 3 | 20 × 4, two gateways each | 32 × 4 | 2 million of 4,000 characters, preloaded in 231 s |
| 190 | 3 × 1 | 9 × 3 | 40 × 4 | 32 × 4 | The same |
| 223 | 3 × 1 | 15 × 4 | 40 × 4 | 40 × 4 | Of 2,000 characters: 400,000 on `da0f885`; 2 million on `8bb5f7e`, preloaded in 56 s |
| 316, on 1,000 machines in all | 3 × 2 | 30 × 3 | 110 × 2 | 857 × 1 | 2 million of 2,000 |

Each row below is one run. Latencies are those of the class with the worst p99, in ms. "CPU" is the cores that Lattice's processes used, gateways + sequencers; the coordinators use 0.1 to 0.3.
With the kernel and the tunnel, the machines of the 110 cores were 55% busy.

| Run | Cores, commit | p50 | p99 | p99.9 | Worst 10 s | CPU | Target p99 | Verdict |
|---|---|---|---|---|---|---|---|---|
| Peak, run 1 | 110, `901954f` | 55 | 712 | 2,458 | 1,946 | 12.6 + 6.9 | 50, **missed** | **Broke promise 5:** the tunnel of one gateway machine saturated |
| Peak, run 2 | The same | 55 | 139 | 211 | 153 | | 50, **missed** | Passed |
| Peak, run 3 | The same | 54 | 109 | 149 | 118 | 12.4 + 6.8 | 50, **missed** | Passed |
| Peak, between the faults below | 190, `428525c` | 44 | 136 | 333 | 407 | 12.8 + 6.8 | 50, **missed** | Passed |
| Peak on 1,000 machines | 316, `b6dc52a` | 36 | 101 | 155 | 111 | 21 + 16.5 | 50, **missed** | Invalid: 6% of the clients opened after typing began |
| Clients at an 80 ms round trip | 190, `428525c` | 120 | 191 | 241 | 198 | | 150, **missed** | **Broke promise 5** with the warm-up included (220 ms) |
| The same | 223, `da0f885` | 112 | 157 | 186 | 159 | | 150, **missed** | Passed |
| TLS to the clients | 223, `da0f885` | 38 | 151 | 315 | 200 | 20.8 + 10.5 | 50, **missed** | Passed |
| Rolling restart of all 52 nodes in 220 s | 110, `f5de8bf` with the changes of `c003d44` and `a60618e`, and 400,000 stored documents | 59 | 242 | 1,167 | 1,096 | | 200 throughout, **missed** | **Broke promise 5;** 279 ms during the restarts alone. Longest pause 3.4 s |
| The same in 230 s | 190, `428525c` | 47 | 228 | 661 | 727 | | 200 throughout, **missed** | Invalid: generator lag of 22 ms. 247 ms during the restarts alone. Longest pause 1.5 s |
| Rolling restart of all 58 nodes in 345 s | 223, `8bb5f7e` | 38 | 184 | 415 | 321 | 13.4 + 11.6 | 200 throughout, **missed** | **Broke promise 5,** also [before the first restart](results-0.1.0/cluster/peak-rolling-restart-seconds.csv): the hosts of two gateway machines withheld 1.7 cores from each. Longest pause 1.5 s |
| The same cluster, with no clients on those two gateways | 215, `8bb5f7e` | 39 | 85 | 122 | 108 | 13.3 + 10.7 | 200 throughout, met | Passed. One second had a p99 of 317 ms; longest pause 0.7 s |

None of these runs lost, duplicated or reordered an edit, or broke promises 3 or 4. No rolling restart lost a connection or showed a typist an error.

- **Opening a cold document of 350,000 characters** has a target p99 of 250 ms. It is **missed** in every run but one (246 ms, on 190 cores). On 110 cores it took 425, 535 and 6,267 ms. The other layouts took up to 358 ms, 387 to 824 ms during rolling restarts, and 0.9 s at an 80 ms round trip.
- **One slow gateway sets the p99,** because each has 2.5% of the clients. Clients leave a gateway that is silent, but not one that is slow.
- **1,000,000 connections at 300,000 keystrokes/s are not shown.** Release 0.1.0 held 999,868 connections on 80 gateways at the peak's keystroke rate, in an invalid run with a p99 of 333 ms, whose first keystrokes waited 18 s and so **broke promise 4.**

### Faults at peak load

Each sequencer was chosen because it owned a room of 300 when the run began. The table gives the longest pause that any client saw, in one run per layout.

| Fault | Target | 190 cores, `428525c` | 110 cores, before its rolling restart above |
|---|---|---|---|
| Owner killed | 1 s | **1.3 s** | 0.8 s |
| Owner paused for 8 s | 3 s | 2.9 s | 2.6 s |
| Owner's disk limited to 10 operations/s | 3 s | 0.8 s | |
| Owner cut off | 3 s | 2.4 s | |
| Owner loses power | 3 s | 1.7 s | |
| Owner's machine destroyed | 3 s | **3.1 s** | |
| Coordinator leader killed | 10 s | 0.4 s | |
| Gateway killed: about 10,000 clients resume, none by snapshot | 3 s | 1.2 s | 1.3 s |

![p99 of each second at peak load, with the faults marked](results-0.1.0/peak-faults.svg)

Cutting the power of all nine servers of a cluster at 5% of the peak (`e504306`) lost no edit, and `admin verify` found no difference. The nodes were ready 14 s after their processes were started again, and the last of 20,000 clients
was current 7 s later. The generators lagged during those reconnects, so the run is invalid.

### Growth with the number of sequencers

`many-documents`, with two typists at 10 keys/s in each document of 8,000 characters, for 15 s. Sequencers have 2 cores, and there are five gateways for every three of them. One run per cell, on `2e570ac` with the changes
of `c003d44` and `a60618e`.

| Sequencers | 4,000 keystrokes/s each: saved edits/s | p99 | 14,000 each: saved edits/s | p99 |
|---|---|---|---|---|
| 3 | 11,900 | 28 ms | 42,200 | 101 ms |
| 6 | 23,900 | 44 ms | 84,300 | 172 ms, **216 ms** with the warm-up; invalid |
| 12 | 47,900 | 61 ms | 167,900 | **298 ms,** invalid |
| 24 | 95,700 | 76 ms | 326,700 of 336,100 keystrokes | **435 ms,** invalid |

Throughput grows in proportion, but latency grows too: each sequencer writes to every gateway, so a larger cluster sends more and smaller packets. In the invalid runs the generators lagged by 21 to 27 ms at p99.
The peak loads a sequencer with 6,700 keystrokes/s on 110 cores. That layout has no headroom on this network, because its gateway machines are at their packet limit.

### Sizing

These are the measured shares of the peak runs, rounded up.

| Node | Carried | Process CPU | Memory | Give it |
|---|---|---|---|---|
| Gateway | 10,000 connections, 1,500 keystrokes/s, 140,000 deliveries/s | 0.3 cores; 0.5 with TLS | 0.6 GB | 2 cores, 2 GB, and a limit on open files of three times its usual connections |
| Sequencer | 4,000 to 6,700 keystrokes/s as owner, twice that as a replica, and up to 900 opens/s while clients connect | 0.8 cores | 0.7 to 1.1 GB with 15 sequencers | 4 cores, 8 GB, and disk for three copies of every document divided among the sequencers |
| Coordinator | Any of these loads | Under 0.1 cores | 0.2 GB | 1 core, 1 GB |

| Load | Gateways | Sequencers | Coordinators |
|---|---|---|---|
| 100,000 connections, 15,000 keystrokes/s (p99 of `1e522e5`: 92 ms) | 10 | 3, or 4 to replace a lost one without an operator | 3 |
| 400,000 connections, 60,000 keystrokes/s | 40 | 9; 15 for a rolling restart, which kept promise 5 in one of two runs | 3 |

## Faults, storms and overload on one machine

The nodes and the generator had six or twelve AMD EPYC cores (JDK 17) of a machine whose other cores and one disk were busy with other jobs, so times differ between runs. No run lost, duplicated or reordered an edit.
"Invalid" means that the generator lagged by more than 20 ms at p99. Commands follow `./lattice bench`. "Cores" is servers + generator, or one number if they share them. "Warm" means `LATTICE_JIT_WARMUP=3s`; otherwise
an earlier run had warmed the cluster. Figures are the worst of the runs.

| Command | Target | Measured | Runs, cores, commit |
|---|---|---|---|
| `hot-room --fault kill-owner` | Recovers in 1 s | Longest pause 0.22 s; 0.57 s in three more runs that were invalid | 3, 3 + 3, `078ff0b` |
| `rolling-restart`, warm | p99 under 200 ms; no error | 46 ms in the worst 10 s; longest pause 106 ms; no lost connection | 2, 6, `078ff0b` |
| The same with 5 gateways and 5,000 clients | The same | 81 ms; longest pause 232 ms. Each gateway had its clients back a minute later | 1, 6, `0aa442e` |
| `reconnect-storm`: 10,000 clients | All current in 3 s; no snapshot read; others' p99 under 200 ms | Longest pause 2.6 s after SIGKILL and 255 ms after SIGTERM, with no snapshot read, on new processes without a warm-up. Other typists: 75 ms in the worst 10 s. All runs were valid. **Missed** on 6 cores: 8 s, in one invalid run of `34e9d18` | 3, 12, `4720f4e` |
| The same, warm | The same | 2.3 s (best run: 1.7 s) and 92 ms, with no snapshot read. Other typists: 75 ms. All runs were valid | 3, 12, `4720f4e` |
| `slow-readers`, alternating with `hot-room` | Others' p99 within 10% or 2 ms | Median 26.2 against 25.3 ms, with one invalid run in each. Slow readers are current 0.5 s after they resume | 5 of each, 3 + 3, `078ff0b` |
| The same, with a generator on G1 and C2 | The same | **Missed:** 33.3 against 26.7 ms, with one invalid run | 5 of each, 4 + 2, `f5de8bf` |
| `slow-readers --set groups.0.pasteShare=0.05`, cold | Constant memory per reader | At most 199 kB in the kernel for a stalled reader. Two runs were invalid, and two **missed** promise 5 with the warm-up included (up to 245 ms), while the generator lagged | 3, 4 + 2, `e93a331` |
| `frozen-gateway`, alternating with `--set faults=[]` | Others' p99 within 10% or 2 ms | **Missed:** median 25.3 ms (19.7 to 25.3) during the pause, when the other gateways take over its clients, against 21.3 ms (17.4 to 23.4); 21.6 ms over the whole run. All runs passed; the moved clients waited 2.2 s | 3 of each, 3 + 3, `078ff0b` |
| `overload --scale 0.25`: 82,000 keystrokes/s, where `many-documents` saturates at 24,000 | Slows down, and recovers in seconds | Other documents: p99 586 ms over the overload and the 10 s after it, longest pause 0.8 s, and 110 ms or less from 1 s afterwards. No lost connection; at most 1.6 GB resident per sequencer | 3, 2 + 4, `f5de8bf` |
| `hot-room --fault pause-owner`, on an idle machine | Pause of 3 s | 2.1 s | 1, 32, `df7d0a6` |
| `faults`, cold: gateway killed, paused; every process killed | 10 s, from when the nodes are ready | 0.25 s, 2.4 s; 12.0 s, of which 10.4 s passed until the nodes were ready. **Missed** promise 5 with the warm-up included: 253 ms, against 35 ms without it | 1, 6 (nodes on 4 of them), `e93a331` |

Clients relieve an overloaded cluster by composing keystrokes, so all documents share the delay; quiet ones have no priority.
One abusive client, at 5,000 keys/s with pastes, leaves the others at a p99 of 47 ms on two server cores.

### Large documents, long histories and moves

The target is that no activity stalls other documents. Eight nodes shared 4 cores and one disk of a busy virtual machine (JDK 17), and each generator had one more core.
`many-documents --scale 0.2 --data-dir DIR` ran throughout; the last two columns are its p99 in the worst second. `8c6da68` has three runs, each on new processes, and `1e522e5` (release 0.1.0) one.

| Activity on the same cluster | Result, worst run | Small documents, `8c6da68` | `1e522e5` |
|---|---|---|---|
| None | | 16, 19 and 41 ms | 28 ms |
| Three creations of 48 MB, the largest text | 1.8 to 5.4 s each; no sequencer was reported silent | 84 ms; **missed: 223 and 324 ms** | 1,905 ms |
| `preload large-opens --concurrency 1`: 16 creations of 10 million characters | 20 s | 44, 115 and 116 ms | 298 ms |
| `large-opens --skip-preload`: 10 million characters, once a second | p50 0.46 s, maximum 1.4 s | 25, 38 and 39 ms | 152 ms |
| `large-pastes --seed 1`: up to 2 million characters each | | 28, 39 and 55 ms | 80 ms |
| One reader catches up on 2.8 million edits, four times in a row | 11 million edits in 10 s | 38, 41 and 52 ms | Not measured |
| `document-cost --characters 10000000`: a creation, three opens and 1,000 edits | Second open 413 ms. One edit: p50 2.9 ms, maximum 236 ms | 29, 39 and 80 ms | Not measured |

- The stalls that remain coincide with safepoints of up to 340 ms, while another thread allocates arrays of the document's size. Fresh memory costs up to 5 ms per MB on this machine.
- The pastes ran last, on a heap that had already grown. On new processes, `1e522e5` had a p99 of 234 ms over a whole run; that order was not repeated on `8c6da68`.
- The first edit after a minute without edits loads the document, so it takes longer in a large one.

| Cold opens on loopback, worst of three runs | `d319cf2`: p50, p99 | Sequencer cores | `1e522e5`: p50, p99 | Sequencer cores |
|---|---|---|---|---|
| 1,000/s of 2,000 characters | 4.4, 64 ms | 1.15 | 9.2, 66 ms | 1.73 |
| 20/s of 350,000 characters | 21, 46 ms | 0.24 | 38, 67 ms | 0.51 |

These are `large-opens` with other values of `stored.largeDocuments`, `stored.largeCharacters` and `idle.coldOpensPerSecond`; the documents had no edits. A cold open takes five sequential round trips: TCP,
the WebSocket upgrade, `OPEN`, gateway to owner, and owner to a replica. TLS and the growth of TCP's window add more. Preloading 60,000 documents of 2,000 characters takes about 20 s on both commits.

**Disk per keystroke is 9.1 bytes per replica** after a full compaction, 5.9 without snapshots (aim: 15). That is the growth over the initial contents in one run of `many-documents --duration 90s`
(`8c6da68`, 946,000 edits). It leaves out the log that is retained for 10 minutes.

In the next table, the cluster held 2 GB per replica: 20,000 documents of 48,000 characters on average, and 1 GB in one shard. Each of three runs of `104172a` started new processes
and took the steps in this order, so nine nodes shared the 4 cores. All runs passed.

| Activity on the same cluster | Result, worst run | Small documents, worst second | Median second, worst run |
|---|---|---|---|
| None | | 15, 16 and 24 ms | 12 ms |
| Adding a fourth sequencer | 1.8 GB copied, and its share served, in 50 s | 82, 92 and 129 ms | 34 ms |
| `admin drain` of a sequencer that holds the large shard | 1.8 GB copied in 39 s | 86, 109 and 122 ms | 35 ms |
| The next 15 s, in which that node purges its replicas | | 23, 24 and 37 ms | 18 ms |
| Repair of a sequencer's emptied disk | 2.1 GB copied in 43 s | 57, 83 and 108 ms | 28 ms |

- The worst seconds of a drain come while three nodes receive up to 64 MiB/s each, which saturates the 4 cores. [The profile](shard-copies.md) shows no single stall; the drain that it was taken from reached 172 ms.
- The SIGKILL before the repair is a failover, with 134 to 230 ms in that second.
- **Beside `hot-room`** (`e93a331`, three runs, nodes on 3 cores), small documents had 33, 48 and 77 ms while the room typed; the room's generator was invalid in one run.
  **Missed** while the room was created and its 300 clients connected: 86, 253 and 302 ms, which was not profiled. With the nodes on 4 cores and a saturated generator for the room, the worst second of either period had 47 ms.

| `document-cost`, 10,000 characters (`6467f63`) | Second open | One edit, p50 | Edits/s of 16 writers |
|---|---|---|---|
| 200,000 edits of history | 60 ms | 3.1 ms | 11,300 |
| 10 million edits of history | 53 ms | 3.5 ms | 17,200 while adding them |

- 100,000 more stored documents took the largest live heap of a sequencer from 15.1 to 17.3 MB, and from 215,000 to 219,000 objects (`e93a331`, one run).
- **Full disk** (a 300 MB tmpfs under one sequencer, full for 24 s; `e93a331`, worst of three runs): the node gave up its shards within 0.4 s, was ready 1.1 s after
  space returned, and had its share back after 22 s. Small documents had 132, 201 and 204 ms in the second of the failure. `admin verify` found no difference.

### Soak

One run of `./lattice bench soak` on `8bb5f7e` ([report](results-0.1.0/one-machine/soak.txt)), with the nodes and the generator on 12 cores of a shared machine (JDK 17): 30 minutes, 7,476 connections,
6,900 keystrokes/s, 508,000 deliveries/s, 121,000 opens and 29 faults. It was valid and kept all five promises. The table shows the lowest sample of each 10 minutes, on the nodes that never restarted.

| Target: flat | Gateway | Sequencer | Sequencer that is paused every 4 minutes | Result |
|---|---|---|---|---|
| Heap without eden, MiB | 87, 105, 105 | 65, 71, 80 | 34, 41, 49 | Met on the gateway, once its caches are full. **Missed** on the sequencers, which grow with their documents |
| Cached entries or active documents, MiB | 1, 31, 31 | 19, 34, 39 | 0 after each pause | |
| Direct memory, MiB | 3, 3, 3 | 9, 9, 9 | 6, 14, 14 | Met, with one step of 8 MiB |
| File descriptors | 3,690, 3,705, 3,616 | 50, 50, 50 | 51, 49, 48 | Met |
| Resident memory, MiB (no target) | 322, 337, 310 | 269, 288, 308 | 243, 254, 268 | |

- **A sequencer's heap grows by 0.8 MiB a minute,** because the typists lengthen the same documents throughout. [Class histograms](soak.md) show no other class that keeps growing.
  Active documents are limited to three eighths of the heap limit, and leave memory a minute after their last edit.
- **No compaction stall:** outside faults, p99 was 85 ms in the hot room and 88 ms in small documents, and 100 and 124 ms in the worst 10 s. The longest delay there was 330 ms.
- The longest pause was 2.1 s with the owner paused, 1.0 s with a gateway killed, and 0.31 s with a sequencer killed.
