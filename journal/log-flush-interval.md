# How often a node flushes its log

**Problem.** One flush is a journal write, an fsync and one message per peer. The goal was 100,000 appends/s over 256
shards with three sequencers and a gateway on 4 cores, so the log alone had to stay near one core.

**Method.** `AppendBenchmark` (log tests): three logs in one JVM, loopback, real fsync, 50-byte entries spread evenly
over 256 shards, an applier that does nothing, 12 s of warm-up and 12 s measured. CPU includes the load generator and the
sorting of the warm-up's latencies. JDK 17, G1. One run per row, on a 32-core machine whose load average was 30 to 70
from other work. The p99 (25 to 96 ms, in no order) therefore says nothing, and the CPU figures are high.

| Interval | p50 | Cores, three nodes | Event loops / journal threads |
|---|---|---|---|
| none | 2.0 ms | 1.93 | 1.20 / 0.43 |
| 2 ms | 3.9 ms | 1.77 | 1.24 / 0.29 |
| 5 ms | 8.2 ms | 1.08 | 0.70 / 0.14 |
| 10 ms | 11.5 ms | 1.01 | 0.67 / 0.12 |
| 2 to 6 ms by load (chosen) | 7.9 ms | 1.27 | 0.86 / 0.16 |

**Wrong guesses.** I expected the fsyncs to dominate. The event loops do: at 2 ms a message carries about 1.4 entries,
so nearly every entry pays for an append, an acknowledgement and a commit computation per follower. A JFR profile put
30% of its samples in `ByteWriter.writeDelimited`, and I suspected JDK 17's contended interface type check
(JDK-8180450). JDK 25 used the same 0.83 cores of user time in the event loops, and `perf` did not show that method;
its largest item was the inlined follower path, at 12%.

**Choice.** A quiet node flushes at once. Otherwise each journal operation delays the next flush by 50 µs, between 2
and 6 ms. Below 20,000 operations/s, which includes a hot room, the interval stays at 2 ms. The last row also includes a
cached last position in `LogTail`, which I did not measure separately.

**Not tried.** One acknowledgement per frame in place of one per shard, and keeping a follower's entries as undecoded bytes.
