# Measurements of 0.3.0 and 0.4.0

These stood in the manual until the runs of 0.5.0 replaced them. Only the first section is of release 0.4.0; the others are of 0.3.0 or, where they say so, of 0.2.0. Targets are those of their time.

## Release 0.4.0

Each benchmark ran three times per release with `--seed 1`, alternating, on one otherwise idle virtual machine with 32 AMD EPYC cores. The builds of 0.4.0 are `6382b87c`, `f82f304b` and `0a853539`, in the order of the tables.

| Workload | Release | p50 in ms | p99 in ms | p99 with the warm-up | Server cores |
|---|---|---|---|---|---|
| `hot-room --duration 30s`: 300 typists | 0.4.0 | 9.9, 9.6, 9.9 | 22.2, 18.4, 19.4 | 56, 63, 33 | 1.37, 1.31, 1.45 |
| | 0.3.0 | 9.4, 9.3, 9.4 | 18.9, 17.4, 17.2 | 59, 25, 24 | 1.13, 1.11, 1.15 |
| `many-documents --duration 15s` | 0.4.0 | 32.8, 33.0, 33.1 | 44.5, 45.1, 44.5 | 122, 95, 152 | 2.65, 2.78, 2.90 |
| | 0.3.0 | 32.3, 32.0, 32.5 | 42.2, 41.9, 42.2 | 82, 49, 61 | 1.72, 1.65, 1.69 |

With many documents, **the sequencers take about twice the CPU of 0.3.0's:** 1.8 to 1.9 cores against 0.9 to 1.0.

| `hot-room --duration 20s --fault kill-owner` | Longest pause in ms | p99 during the fault |
|---|---|---|
| 0.4.0 | 486, 277, 289 | 306, 152, 154 |
| 0.3.0 | 161, 172, 143 | 42, 54, 32 |

## 1,000 machines

Two valid runs of release 0.2.0, one each, on 1,000 virtual machines (AMD EPYC, JDK 25; speeds varied by a factor of four): 3 coordinators, 60 sequencers in 20 cells and 200 gateways of 3 or 4 cores, and 736 load machines of 1 or 2 with 1,056 generators.
The cluster stored 2,000,000 **short** documents, with a median of 1,000 characters, and 2,000 of 350,000. Edited documents had real lengths. Clients sent no presence. Each run had a 15 s warm-up, 60 measured seconds, and two faults.
The network is the one described [below](#a-cluster-at-peak-load). Latencies are in ms, for the worst class.

| | [The peak](../bench/results/cluster/1000-machines-peak.txt) | [Five times its keystrokes](../bench/results/cluster/1000-machines-5x-peak.txt) |
|---|---|---|
| Connections | 399,964 | 999,961 |
| Keystrokes/s; deliveries/s | 60,035; 5.4 million | 300,268; 27.0 million |
| Keys/s per typist outside the hot rooms | 1.76 | 5 |
| Gateways | 40, in 10 of the cells | 200 |
| `--flush-interval` | `2ms`, the default | `50ms`, because the generators' machines could not receive more packets |
| p50; p99; p99.9 | 66; 197; 353 | 65; 189; 379 |
| p99 with the warm-up; of the worst 10 s | **205**; 219 | 189; 225 |
| Bare round trip to a gateway, p50; p99 | 14; 79 | 3.8; 23 |
| Cold open of 350,000 characters, p99 (target: 150) | **957** | **369** |
| Owner killed: longest pause (target: 0.5 s) | **0.54 s** | **1.6 s** |
| Gateway machine cut off for 12 s: longest pause (target: 3 s) | **5.8 s** | **5.6 s** |
| Promises 1 to 4 | Kept | Kept |
| Promise 5 | **Broken** with the warm-up: the gateway machines were at their packet limit | Kept |

The [distributed run](../docs/contributors/benchmarks.md#distributed-runs) was `peak --seed 300118451 --set stored.characters=1000`; today that load also needs `--set presence=false`. The second added `--scale 5`, and `--set` for `idle.connections=895000`, `stored.documents=2000000`,
`stored.largeDocuments=2000`, `groups.1.keysPerSecond=5` and `groups.2.keysPerSecond=5`. The [journal](thousand-machines.md) has the rehearsals and the causes.

### At ten times the peak

This is not measured. With 120 sequencers and 400 gateways, these are expected to give way, in this order:

1. **Promise 5.** Five times the peak left 11 ms. About 2% of the machines were slow at any time, and each eviction or failover moves shards for seconds.
2. **Traffic between all pairs.** Every sequencer exchanges heartbeats with every other, at a fifth of the rate between cells, and below feature level 3, probes with every gateway. Idle and at the full rate, that was 5,000 packets/s into each of 60 sequencers, about 2,100 of them for the heartbeats. Under load it received 10,600.
3. **The leading coordinator.** It took half a core for 60 sequencers whatever the load. Placement runs on one thread, and each sequencer that restarts makes every other read one record per sequencer.

## A cluster at peak load

`peak` is 400,000 connections, 60,000 keystrokes/s and 5.4 million deliveries/s, with presence. The **reference cluster** has 211 cores in three zones: 3 coordinators of 1 core, 12 sequencers of 4 in four cells, and 40 gateways of 4.
56 machines of 4 cores generated the load. All were virtual (JDK 25), with default settings, mutual TLS between nodes and none to the clients. The cluster stored 400,000 **short** documents, with a median of 1,000 characters, and 1,500 of 350,000.

The machines' traffic passes through a user-space tunnel on their own cores, and their speeds can differ by a factor of two. [The floor](../docs/contributors/benchmarks.md#the-floor) shows what that costs: it followed each run with the same machines and seed, a 10 ms tick, and no idle connections or presence.

Each row is one run of `8522f68`: a 15 s warm-up in which everyone starts typing at once, and 25 measured seconds (59 at 1.76 keys/s). Latencies are in ms, for the worst class of documents. **The target, 1.15 times the floor's p99 with the warm-up, is missed.**

| Keys/s per typist outside the hot rooms | p50 | p99 | With the warm-up | The floor's, and the ratio | Bare round trip, p50; p99 | Cold open, p99 (target: 150) | Cores of the server processes | Packets/s of a gateway machine |
|---|---|---|---|---|---|---|---|---|
| [5](../bench/results/cluster/reference-5-keys.txt) | 41 | 61 | 66 | [44](../bench/results/cluster/reference-floor-5-keys.txt); **1.5** | 2.9; 13 | 106 | 19.4 | 28,000 |
| [1.76, before the faults below](../bench/results/cluster/reference-faults.txt) | 44 | 72 | 75 | [57](../bench/results/cluster/reference-floor-1.76-keys.txt); **1.3** | 3.5; 17 | 137 | 21.3 | 34,000 |
| [0.5](../bench/results/cluster/reference-0.5-keys.txt) | 48 | 85 | 123 | [76](../bench/results/cluster/reference-floor-0.5-keys.txt); **1.6** | 5.2; 25 | **214** | 22.2 | 45,000 |
| [1.76, on 111 cores](../bench/results/cluster/111-cores.txt): 9 sequencers, and 18 machines with two gateways each | 73 | 166 | **205** | | 15; 51 | **330** | 19.3 | 72,000 |
| For comparison: 1.76, release 0.2.0 **without presence**, before the upgrade below | 32 | 74 | 80 | | 7.0; 26 | 236 | 24.7 | 48,000 |

Every run on the reference cluster kept all five promises. **The run on 111 cores broke promise 5** with its warm-up. The median is 12 ms above that of 0.2.0, because [busy nodes batch](batching-controller.md) to save CPU and packets.
A cold open is of 350,000 characters. Packets are in and out together, on the median machine.

### Faults at peak load

One [run](../bench/results/cluster/reference-faults.txt) of 260 s had all of these. The last column compares the time to an acknowledgement over 20 to 40 s from the fault's start; the target is 20%.

| Fault | Measured | Target | p99 in ms: dashboard; load generator |
|---|---|---|---|
| A zone is cut off for 20 s: a coordinator, 4 sequencers and 13 gateways | Longest pause **4.4 s** for a typist, and 5.8 s for a reader. After its return, p99 was 127 ms in the worst of 20 seconds | 4 s; 8 s; 200 ms | 2,488; 2,478 |
| An owner stalls for 500 ms of every 3 s | Evicted at its third stall; p99 75 ms from 15 s | 200 ms | 93; 90 |
| A gateway stalls likewise | The same | 200 ms | 80; 79 |
| An owner is killed | Longest pause 0.45 s | 0.5 s | 80; 79 |
| A gateway machine is cut off for 12 s | Longest pause 1.0 s for a typist, and 5.7 s for a reader | 3 s; 7 s | 76; 72 |

![p99 of each second at peak load, with the faults marked](../docs/images/peak-faults.svg)

No node was evicted without a fault while users typed. Six shards changed owner in the steady minute, and 21 in the warm-up. Healthy nodes **were evicted** while the benchmark created 57,000 documents at once, and on 111 cores while it opened its clients and read the logs.

A [rolling upgrade](../bench/results/cluster/reference-upgrade.txt) of all 55 nodes from 0.2.0, with one node of each cell at a time and then `admin raise-level 3`, took 320 s at the peak without presence. It kept all five promises and lost no connection.
Its p99 was 81 ms, and **202 ms** in the worst second, the only one over the target of 200.

## A closing call

One [run](../bench/results/cluster/closing-call.txt) of `closing-call --reference-sdk` for 30 minutes kept all five promises, over 2.7 million edits. The servers shared one virtual machine of 8 cores, and the clients three of 7 or 8.
Its build, `a317620`, precedes the batching for a CPU budget, the servers' presence lists and the [editor's cheaper frames](editor-closing-call.md).

| Clients | p99 in ms | CPU per entry in µs: first minute; last; mean | Heap per client in MiB: first minute; last |
|---|---|---|---|
| 240 Java clients | 26 | | |
| 30 on the SDK | 31 | 44; 42; 43 | 5.8; 6.5 |
| 30 on the SDK of 0.1.0 | 31 | 40; 48; 48 | 4.2; 4.2 |
| Chromium, remote keystroke to paint (target: 100) | **1,372;** 3,564 in the first minute, and 993 in the last | 527; 597 | 8.4; 9.1 |

## One machine

These ran on a virtual machine with 32 AMD EPYC cores, over loopback, on JDK 17 with the defaults. Commands follow `./lattice bench`. A list of figures has one per run, and **misses are bold.**

### A short closing call

`closing-call` on `0a11ffd9`, with 270 Java clients, 30 on the SDK and headless Chromium 156, alternating with the servers, SDK and editor of 0.2.0. Each run had a 5 s warm-up, and all were valid.
The host withheld 8%, 2% and 0.5% of the CPU time in the runs of 0.3.0, and 2%, 8% and 7% in those of 0.2.0. An interval is a third of a run.

| | Target | `--duration 45s` | `--characters 1000000 --duration 20s` | 0.2.0, 300,000 characters, 25 s |
|---|---|---|---|---|
| Promises | All five | Kept | **5 broken in the first run,** by its warm-up | **3 and 5 broken;** 4 too in one run |
| Java clients, p99 in ms | 200 | 43, 27, 22 | 51, 25, 24 | 47, 69, 71 |
| SDK, p99 in ms | 200 | 47, 29, 24 | 58, 29, 28 | **1,925, 927, 5,571** |
| Browser, remote keystroke to paint, p99 in ms | 100; 200 in 1,000,000 characters | **179,** 99, 80 | 188, 129, 108 | **277, 376, 494** |
| In the first interval | The same | 90, 90, 72 | 197, 108, 87 | **255, 343, 353** |
| In the last interval | The same | **206, 103,** 94 | 168, 149, 122 | **282, 389, 522** |
| Browser, local keystroke to paint, p99 in ms | The same | **106,** 52, 37 | 72, 53, 59 | 97, **104, 108** |
| SDK, CPU per entry in µs: first interval | | 32, 31, 30 | 43, 37, 35 | 114, 113, 123 |
| In the last interval | Flat | 35, 28, 26 | 36, 30, 29 | **193, 192, 229** |
| Server cores | | 1.4, 1.4, 1.3 | 1.7, 1.5, 1.4 | 3.1, 3.0, 3.2 |

In 300,000 characters, the browser **met its target in one run of three.** Its p99 rose from the first interval to the last in all three.

### A quarter of the peak

100,000 connections and about 15,800 keystrokes/s with presence, on `0a11ffd9`. The generators shared the machine, and the nodes had no JIT warm-up. Each run had a 15 s warm-up and a new seed. Latencies are in ms, for the worst class.

```sh
./lattice bench peak --scale 0.25 --duration 20s --set gateways=10 --set connectionsPerSecond=10000 \
  --set stored.documents=6000 --set stored.characters=1000 --set stored.largeDocuments=100
```

| Keys/s per typist outside the hot rooms | p50 | p99 | With the warm-up (target: 50) | Server cores (target: 5) |
|---|---|---|---|---|
| 4.9 | 31 | 45 | **410** | **6.1** |
| 0.94 | 34 | 49 | **1,249** | **7.8** |
| 0.74, while the host withheld 11% of the CPU time | 36 | 57 | **1,039** | **8.7** |

All three runs were valid and kept promises 1 to 4. **All broke promise 5** with the warm-up: cold nodes need 6 to 8 s to catch up when everyone starts typing at once.
Without presence, alternating with 0.2.0 on seed 5150 for 10 s after a 10 s warm-up, 0.3.0 had 517, 594 and 609 ms with the warm-up on 5.1 cores, and 0.2.0 had 993, 476 and 374 ms on 10.0.

### Four server cores

[peer-bench](../bench/peer-adapter/README.md) starts new processes, types for 5 s and measures 10 s, alternating with 0.2.0. The peers' figures are from earlier runs, and the peers keep documents in memory only.

| Scenario | Target | 0.3.0 | 0.2.0 |
|---|---|---|---|
| 300 typists, p99 in ms (`e7fecbf`) | 20: half of Hocuspocus's best run | 18.3, 18.4, **22.8** | 18.3, 14.1, 14.5 |
| Their server cores | About 0.7: two thirds of 0.1.0's | **0.78, 0.87, 1.03** | 2.09, 2.03, 2.09 |
| 24,000 edits/s, p99 in ms ([an earlier build](cold-start.md#changes), two runs at a time) | 60: half of y-websocket's best run | **1,327, 69, 75** | 252, 205, 105 |
| 40,000 edits/s, p99 in ms (`e7fecbf`) | 200 | **397, 381, 285** | 500, 226, 99 |
| Their p50 | | 98, 75, 105 | 78, 52, 33 |
| 60,000 edits/s, p99 in ms (that earlier build, one run) | 200 | **3,211** | |

At 40,000 edits/s, the median is **worse than in 0.2.0,** and the p99 worse than the 219 to 244 ms of 0.1.0.
**A room of 2,000 typists collapses** on four server cores (target: a p99 of 200 ms). [Three runs](hot-room-collapse.md#2000-typists-in-030) of `hot-room` had 2.6, 6.5 and 6.7 s, and all were invalid through generator lag.

### Redlines

A redline of a million edits **misses its target of 1 s:** 1.5 s for recorded typing, 3.2 s for a room, and 9.8 s for scattered edits. These are medians of nine in one run of `HistoryBenchmark`, at a load average of 29 to 80.
[Crediting the right author](redline-net-difference.md#credit-for-text-that-came-back) costs a second replay of the content.

### Lost zones and stalls

One run of each [workload](../docs/contributors/benchmarks.md#built-in-workloads) per column, beside other work at load averages of 7 to 57. Half of the clients are the SDK, and each figure is that of the worst class. Every run kept all five promises.

| Command | Figure | Target | Direct | `--load-balancer nginx` | `haproxy` |
|---|---|---|---|---|---|
| `lost-zone` | Longest pause of a typist | 4 s | 1.8 s | 2.7 s | 1.9 s |
| | Longest pause of a reader | 8 s | 5.6 s | 5.7 s | 5.6 s |
| | Worst second's p99 after the return | 200 ms | 85 ms | 107 ms | 75 ms |
| `stalling-owner` | p99 from 15 s, in the worse of its two faults | 200 ms | 25 ms | 22 ms | 27 ms |
| `stalling-gateway` | The same | 200 ms | 94 ms | 64 ms | 48 ms |
| All three | Error of the dashboard's p99, in the worst fault | 20% | 13% | 5% | 14% |

## Not measured on 0.3.0

These have no current figure: the peers themselves, 1,000 typists, memory per idle connection (25 kB in 0.2.0; target: 16), 30 minutes of a closing call on the final build, clients with TLS or at an 80 ms round trip, a paused or constantly slow machine at peak, growth with the number of cells, reconnect storms, slow readers and the soak.
The measurements of [0.1.0](performance-0.1.0.md) and [0.2.0](performance-0.2.0.md) cover most of them, and the cost of large documents, of moving shards and of disk space.

These figures are of **0.2.0,** on the [same kind of machine](#one-machine):

| Command | Target | Measured on 0.2.0 |
|---|---|---|
| `same-position`, with an owner killed | Every run of typing is contiguous | 968 of 968; 391 on 0.1.0. One run |
| `noisy-neighbor`, with `LATTICE_JAVA_OPTS=-Xmx1g` | No crash; others' p99 under 200 ms, and their opens under 1 s | 58 ms and 155 ms in the worst of 13 cases, on an idle machine. **Missed** on a machine that other jobs overloaded: 512 ms |
| `slow-links` | About the transfer's own time | 1.2 MB pasted at 1 Mbit/s: 10.8 s for 10.6. 1.1 MB opened at 25 kB/s: 45.2 s for 45.1. One run |
