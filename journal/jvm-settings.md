# JVM settings of gateways and sequencers

**Problem.** The first peer comparisons were far off. CPU time per thread showed why: on a fresh cluster the C2 compiler took 3.3 of
10.2 CPU seconds with 300 typists, and on a busy machine 12.6 of 22 with many documents. An idle connection added 161 kB of resident memory for 4.5 kB of live heap.

**Method.** The peer harness, 4 server cores, JDK 17, a 10 s window, one run per cell. Two or three variants ran at once on different cores of an otherwise idle
machine. Differences under about 10% mean nothing.

## Compiler

"Less inlining" is `FreqInlineSize=70`, `InlineSmallCode=600` and `MaxInlineLevel=6`. "No traps" is `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0`.

| Variant | 300 typists: µs per delivery | C2, s | 30,000 edits/s: p99, ms | C2, s |
|---|---|---|---|---|
| Defaults, cold | 2.28 | 3.3 | 877 | 6.8 |
| C1 only, cold | 1.47 | 0 | 172 | 0 |
| Defaults, 15 s of [warm-up](jit-warmup.md) | 2.25 | 3.0 | | |
| Less inlining, 15 s of warm-up | | | 95 | 0.4 |
| Less inlining and no traps, 15 s of warm-up | 1.28 | 0.2 | 95 | 0.2 |
| Defaults, after 35 s of the load | | | 305 | 2.6 |
| Less inlining and no traps, after 35 s of the load | | | 247 | 0.2 |

I expected a warm-up alone to suffice. It gained nothing with the default flags: five JVMs on four cores were still compiling afterwards.
In the last two rows the event loops used 7.7 and 9.3 s of user time, so the flags cost a fifth of that, or 5% of all CPU. Both rows missed 200 ms, with 3.6 to 4.9 s of RocksDB
compaction in the window. C1 alone is best for the first seconds, but its loops took 13.1 s of user time against 10.4 s. I chose less inlining and no traps. No traps gained little by
itself here; it is meant to prevent recompilation when a failover takes new branches, which I did not measure.

## Heap and native memory

| Change, cumulative | kB per idle connection, cold |
|---|---|
| First version | 161 |
| A 16 GB heap limit; block cache 128 to 16 MB; memtable 32 to 16 MB; sampling 1.5 s after the collection, because G1 uncommits in the background | 139 |
| A small initial heap, lower free ratios, `MALLOC_ARENA_MAX=2` and a fixed mmap threshold | 48 |
| A young generation of at most 96 MB, huge pages, the compiler flags | 40 |
| Block cache 8 MB, 4 MB regions, slower heap growth | 36 |
| `-Xms32m` and at most 45% free heap instead of 55% | 28 |
| 2 MB regions and at most 40% free | 27 to 31 |
| At most 30% free | 21 |

Most of the 36 kB was free heap: 92 MB committed for 33 MB in use on a gateway. A connection's live objects take 4.4 kB. The spread follows how full the memtables happen to be, by up to 5 kB.
At 40% free, a room of 300 had up to 34 pauses per node in 25 s instead of 13, for 0.4% of the time instead of 0.3%. At 30%, its p99 was 17.9 ms, against 18.3 ms with a young generation of
64 MB or more. A 4 MB block cache gained nothing, and turning off huge pages 1 kB.

`TrimNativeHeapInterval=1000` gave 46 against 40, and was dropped. The changes within a row were not measured separately.

**A mistake.** Capping the young generation made collections more frequent, and G1 answers those by growing the heap. It committed 10 GB for 200 MB of live
data, in pauses of 410 to 650 ms on the busy machine. `G1ExpandByPercentOfAvailable=1` held the heap at 1.5 GB. `GCTimeRatio=1` followed; peak resident memory of the cluster at 45,000 edits/s
then fell from 8.0 to 5.1 GB.

**A larger minimum young generation.** A loaded sequencer misses the 10 ms pause goal whatever it does, so G1 kept the young generation at 5% of the heap, collected it often, and grew the heap.
With `G1NewSizePercent=25`, at 27,000 edits/s in two alternating pairs on a shared machine, a sequencer paused for 0.3 to 0.4 s in 15 s instead of 0.6 to 0.9 s, and its heap was 0.3 GB
instead of 0.5 to 0.9 GB. The p99 did not change.

## RocksDB

At 45,000 edits/s, compacting the newly created documents took 4.9 of 35 CPU seconds. Zstandard level 1 and compacting level 0 at 10 files instead of 4 gave 3.3 s. The cost
in disk space and read time was not measured. Compaction threads are also set to low CPU priority, which has no figure of its own.

## The heap of a dedicated node

The smallest heap suits eight nodes on one machine. On separate virtual machines at the peak, G1 could not meet its 10 ms goal, and shrank the young generation until it collected almost constantly.
Means over all nodes, one run each:

| Heap | Sequencer | Gateway |
|---|---|---|
| The smallest | 12 ms, 3.5 times a second; 0.84 cores | 14 ms, about once a second |
| ZGC with 1 GB, at a quarter of the peak | End-to-end p99 311 ms instead of 69; probably page faults, as the guest has no huge pages for shared memory | |
| 700 MB young, pretouched, at a quarter of the peak | 24 ms, every 5 s | 81 ms |
| 224 MB young | 19 to 24 ms, under once a second; 0.76 cores | 62 to 69 ms, every 15 s |
| The same, with a tenuring threshold of 1 | No gain | No gain |
| 128 MB young, pretouched | | 10 to 15 ms |

I expected a gateway's long pauses to be the copying of connections between survivor spaces. The threshold disproved that; pretouching removed them, so they were first touches of old regions. A sequencer is not
pretouched, because its heap grows with its documents, and touching a large expansion in one pause could outlast the lease.

## A young generation that follows the memory

With 224 MB, a sequencer on real machines paused for 25 to 32 ms every 1.4 s. That is 2% of the time, so the pauses were the p99. What survives is the unapplied entries of the last 3 s and each document's
latest state, 14 MB however large the young generation is. So pauses can be made rare, but not short. The launcher now gives the young generation a quarter of the heap limit, up to 1 GiB.

Three sequencers with three collector threads each, 13,900 edits/s in 5,600 documents, JDK 17, one run each, after the first 10 s. The machine's load average was 20 to 70 on 32 cores, so trust the counts more than the times.

| | Seconds between pauses | Median pause | Share of time |
|---|---|---|---|
| 224 MB, before [packed leaves](cold-loads.md) | 2 | 13 ms | 0.7% |
| 224 MB | 2.2 | 25 ms | 1.2% |
| 1 GiB, pretouched, tenuring threshold 0; two runs | 14 and 16 | 28 and 32 ms | 0.3% and 0.2% |

**Costs.** The documents that load at once are copied in one pause, of 54 to 171 ms in these two runs. Concurrent refinement rose from 0.01 to 0.04 cores. The sequencer holds 2 GiB from its start, which took
up to 0.5 s longer here. That reverses the choice above not to pretouch; `MinHeapFreeRatio=0` removes the large expansions that were its reason.

With a tenuring threshold of 1, a pause took 20 to 130 ms of CPU, against 50 to 110 ms with 0, and far less garbage was promoted. That pair ran at a load average of 130 and does not decide. I kept 0, which copies a document once.

**A mistake.** The first version started with half of the limit. With a limit of 1 GiB on JDK 25, the documents did not fit beside the young generation, so the heap grew inside pauses and shrank after each
cycle. It now starts with three quarters, up to 2 GiB. That run, at a load average of 190, gave no usable times. In the next one the heap stayed at 768 to 770 MiB, and pauses took 1% of the time: a machine of 2 GiB gains nothing.

ZGC on JDK 17 lowered the steady p99 on real machines by about 10 ms, and made the first seconds worse. I did not try it again.

## Not adopted

- JDK 25 with compact object headers: p99 238 ms at 45,000 edits/s, against 247 ms on JDK 17 a few commits later.
- Two event loops in each of two gateways: p99 696 ms, against 451 ms with one. Three gateways with one loop each were best.
- Class data sharing, with an archive of the classes that a cluster loads: eight nodes on four cores started in 8.0 and 8.4 s instead of 10.5 and 12.9 s, which is about 1 CPU s less per node.
  The archive has 58 MB, takes 8 s to build, and is valid for one JDK build only. That is too much for a second beside the [warm-up](jit-warmup.md).
- JDK 25's AOT cache with method profiles, trained on 25 s of the same room: 2.2 s of C2 in the window, against 2.0 s without. It stores profiles and no code, so the compiler still has all the work.
- Compile thresholds of a fifth: 1.81 instead of 2.08 µs per delivery. That only moves compilation out of the measured window.
- With every process warmed up, at a quarter of the peak on 32 idle cores, one run each:
  - The default inlining saved the gateways' loops 0.4 cores of user time and the sequencers' 0.1, but the compilers took 0.4 more, and p99 with the first seconds rose from 74 to 275 ms.
  - Three collector threads with a tenuring threshold of 1 lowered the sequencers' collection from 0.60 to 0.42 cores, and raised p99 from 54 to 63 ms. With a young generation of 600 MB too: 0.29 cores and 87 ms. What survives a pause sets its length.

## Collectors

A cold cluster on 4 cores of an idle machine, one run per cell, with the heap flags that were tuned for G1. Cells are CPU seconds in 10 s, p99 in ms, and peak resident GB.

| 30,000 edits/s | JDK 17 | JDK 25 |
|---|---|---|
| G1 | 28.5, 117, 3.3 | 27.6, 106, 2.7 |
| Serial | 26.6, 150, 2.1 | 28.2, 108, 2.5 |
| Parallel | 29.2, 163, 1.9 | 28.6, 111, 2.7 |
| ZGC | 31.4, 129, 10.9 | 31.9, 113, 10.0 |
| Shenandoah | 38.5, 782, 13.4 | 33.4, 134, 14.0 |
| G1 with C1 only | 30.8, 107, 2.9 | |

G1 stays. Serial is within the noise, and its full collection of a large heap could outlast the 1.5 s lease. At 40,000 edits/s on JDK 25, compact object headers gave 31.8 CPU s
against 30.4 s, and 3.2 GB against 3.4 GB. C1 alone is still best for a cold room (1.44 against 2.08 µs per delivery), but costs 8% over many documents and has no intrinsics for TLS.

## ZGC at the three-site peak

On [real machines](three-site-peak.md#third-cluster), G1 paused a sequencer for 42 to 85 ms about every 4 s, and a gateway for 20 to 36 ms every 6 s. A commit meets the pauses of three sequencers, so they looked like the largest removable part of the p99.
The commit "Run large nodes on ZGC with JDK 25" made generational ZGC the default from 3 cores, with 4 GiB for a sequencer, 1.5 GiB for a gateway, and an AOT cache of its own. Its pauses were under 3 ms.

Each row is one run on freshly restarted nodes. Figures are the hot rooms' p99 in ms.

| Collector | Seed | Steady | With the first 15 s | Worst of the first 5 s | Best second |
|---|---|---|---|---|---|
| G1, with one sequencer on an overloaded host | 410111 | 968 | 742 | 374 | 241 |
| ZGC without an AOT cache | 410111 | 245 | 474 | 1,331 | 195 |
| ZGC | 410112 | 686 | 1,106 | 2,345 | 200 |
| ZGC (invalid for generator lag) | 410113 | 594 | 1,444 | 2,560 | 221 |
| G1, on the same machines 4 minutes later | 410113 | 412 | 397 | 753 | 232 |

**My wrong guess** came from the first two rows, between which I had also replaced that sequencer. ZGC's best seconds are 10 to 45 ms better, but everyone's start of typing took it 1.3 to 2.6 s in all three runs, and twice an owner of hot rooms fell behind later.
In the run that I examined, that owner's machine was 9% idle. I did not find out whether the barriers in less optimized code or the concurrent work is the cause. The next commit restored G1.

On two sites, G1 took 0.4 to 1.0 cores of a sequencer, of which concurrent marking was 0.11 to 0.38. Its heap stayed near the initial 2 GiB of an 8 GiB limit, so a larger initial heap should mark less often. That was not tried.
