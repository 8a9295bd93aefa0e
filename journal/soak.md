# Heap growth in the soak

**Problem.** The 30-minute soak of `428525c` (16 cores) kept every promise, with a p99 of 100 ms in the hot room and 114 ms in small documents, and 178 ms in the worst 10 s.
Direct memory and file descriptors were flat. The heap was not, on the nodes that never restart (MiB):

| Node | Lowest used heap, first and last third | Highest sample | Lowest resident, first and last third |
|---|---|---|---|
| gateway-2 | 100, 150 | 455 | 496, 657 |
| sequencer-2 | 90, 162 | 1,028 | 585, 930 |
| sequencer-3 | 83, 133 | 848 | 551, 897 |

## No leak

Class histograms of the live heap in the same workload on `e504306`, every two minutes (MiB):

| Minute | 0 | 2 | 4 | 6 | 8 | 10 | 12 |
|---|---|---|---|---|---|---|---|
| gateway-2 | 37.2 | 65.9 | 69.1 | 72.9 | 76.2 | 76.5 | 76.2 |
| sequencer-2 | 37.2 | 46.8 | 48.4 | 52.8 | 55.0 | 57.1 | 58.7 |
| sequencer-3 | 39.7 | 39.8 | 41.6 | 39.5 | 41.8 | 43.5 | 44.7 |

| What grew | Bound | Reached |
|---|---|---|
| A gateway's cached log entries | 32 MiB per event loop | In minute 2 |
| Its verified tokens: 28,000, about 15 MiB | 8 Mi token characters | In minute 8 |
| A sequencer's index of retained batches: 42,700, 1.6 MiB | The 10 minutes of retention | In minute 10 |
| Ropes of the documents being typed in, up to 1 MiB a minute | Three eighths of the heap limit | Never: typists insert more than they delete |

No class grew with the documents ever opened, the clients ever seen, the edits or the failovers. Outside the Java heap, a gateway held 131 to 148 MiB and a sequencer 161 to 187 MiB, without a trend.
I had suspected RocksDB and malloc, but the memtables are limited to 4 × 16 MiB, the block cache to 8 MiB, and the launcher allows two arenas. The index and filter blocks of open table files are outside that cache, so
they grow with the stored data, up to 2,048 files; at 0.8 GB of data they were not visible.

## The cause

The GC log showed it. Preloading grew a sequencer's heap to 1.0 to 1.7 GB. G1 starts marking only when the old generation nearly fills the committed heap (85% in that log), and shrinks the heap only after marking.
Typing promotes 10 to 50 MiB a minute, so one node did not mark again in eight minutes, and held 1.1 GB of garbage. The free ratios in `conf/` never took effect, and the "lowest sample" showed when the last cycle happened to be.

| Option | Result |
|---|---|
| `G1PeriodicGCInterval` | Not run: it counts from the last collection of any kind, so it never fires under load |
| A fixed, low marking threshold | Not run: with at most 30% of the heap free, marking would never stop |
| The benchmark forces collections | Gave the table above. But it pauses the nodes, and hides the resident growth that a deployed node has |
| The node starts a concurrent cycle every two minutes | Chosen |

Eight minutes of the soak with and without the cycle, one run each, on 6 cores of a machine at a load average over 30:

| From minute 3 of the process | Without | With |
|---|---|---|
| Used heap after a pause, sequencers | 746 to 1,174 MiB; 105 after the one cycle | 40 to 117 MiB |
| Used heap after a pause, gateway | 191 to 447 MiB | 88 to 240 MiB |
| Lowest resident in the last third: gateway, sequencers | 746, 959, 2,098 MiB | 333, 368, 365 MiB |
| Pauses per minute, sequencers | 0.36 to 0.76 s, longest 34 ms | 0.43 to 0.60 s, longest 30 ms |
| Pauses per minute, gateway | 0.15 to 0.29 s, longest 44 ms | 0.22 to 0.46 s, longest 35 ms |
| Server cores | 2.56 | 2.62 |

Both runs were invalid, because the generator lagged (20 and 41 ms at p99), so their p99 (121 ms without, 253 ms with) compares nothing; the latter had its longest stalls in its first 40 s, before any periodic cycle.
The cost is a smaller young generation on a gateway whose heap has shrunk.
A dedicated node has a fixed young generation and a minimum heap, so it should pay only for the cycle. Two runs at the peak on JDK 25 had the cycle; the second had the same p99, 85 ms, as a run without it.

`-XX:+ExplicitGCInvokesConcurrent` also makes the collection after the [warm-up](jit-warmup.md) concurrent, and `jcmd GC.run`. The peer adapter therefore forces its full collection with a class histogram.

## The 30-minute run with the cycle

`8bb5f7e` on 12 cores passed, with a p99 of 85 and 88 ms, and 124 ms in the worst 10 s. The machine's other load differed from that of the first run, so the lower latency is no measured gain.

| Node | Lowest heap without eden in each third | Highest heap sample after minute 5 | Lowest resident in each third | Live heap after typing |
|---|---|---|---|---|
| gateway-2 | 87, 105, 105 | 226 | 322, 337, 310 | 63, with its clients leaving |
| sequencer-2 | 34, 41, 49 | 100 | 243, 254, 268 | 42, of which 15 in active documents |
| sequencer-3 | 65, 71, 80 | 134 | 269, 288, 308 | 74, of which 46 in active documents |

Against minute 12 of the earlier histograms, only the ropes' classes and arrays had grown by more than 0.1 MiB on the sequencers, and the counts of tokens (27,800) and retained batches (39,800) had not risen. The heap beside the estimate for active documents was 27 and 28 MiB,
against 25 and 22 MiB; I did not trace that difference, which may be the estimate's error.

**A cost that the short runs understated.** Once a local cluster's sequencer has shrunk to about 100 MiB, G1's own threshold lies near the live heap, and it marked 8 to 30 times a minute. Pauses still totalled
0.4 to 0.7 s a minute, and none exceeded 29 ms on these nodes during typing, apart from one that a SIGSTOP interrupted. A dedicated node's heap does not shrink that far.
