# Which replicated log, and which lease service

## Problem

Each of 256 shards needs a log with three replicas, fsync before acknowledgement, and an owner that can be fenced. The peak is 60,000
appends/s. Writing a replicated log is the riskiest work in the product, so the libraries were measured first.

## Method

Throwaway prototypes, before any Lattice code existed. One KVM guest (AMD EPYC, 10 cores, one ext4 disk shared by all replicas), OpenJDK 17,
each server its own process on loopback. Open loop, 50-byte appends, Zipf over the logs, acknowledgement at 2 of 3, 10 s per figure after
15 s of warm-up. Other work shared the machine: repeats differed by up to 1.7 times in CPU and 7 times in p99, so the first three rows below
cannot be ranked by latency.

## Logs

256 logs, 60,000 appends/s, submitted every 10 ms:

| Option | p50 / p99, ms | CPU seconds per million appends | Idle cores | Threads per server |
|---|---|---|---|---|
| Own log on a preallocated file | 7.5 / 13 | 5.5 | 0.02 | 21 |
| Own log on RocksDB 10.10.1 | 8.6 / 14 | 13 | 0.03 | 33 |
| BookKeeper 4.18.2 | 9.2 / 16 | 18 | 0.41 | 100 |
| Ratis 3.2.1, a group per shard | 89 / 243 | 123 | 2.0 | 1,560 to 1,900 |
| JRaft 1.4.1, a group per shard | 82 / 200 | 148 | 3.2 to 3.8 | 2,130 to 3,570 |

Neither of our own prototypes had recovery, reads or repair, so their rows are lower bounds.

**Raft failed on cost.** Both libraries used 7 to 9 of the 10 cores. At 64 groups their p99 was still 30 to 55 ms, and a 50 ms flush did not
help at 256. After a SIGKILL the last group had a leader in 3.6 to 3.9 s (JRaft) and 4.3 to 4.9 s (Ratis).

**BookKeeper was fast enough.** The gap to the best prototype is 0.8 cores for the whole service, which would not justify a log of our own. It
fenced and recovered 85 ledgers in 118 to 180 ms. Two defaults had to change. With one bookie paused, recovery took 4.1 to 5.4 s until
`firstSpeculativeReadTimeout=100` brought it to 0.4 s. Without `delayEnsembleChange`, a paused bookie failed 61% of appends, or, with a spare bookie,
stalled 61 of 64 ledgers without an error; the cause of that stall was not confirmed.

**No library notices an old disk.**

| System | Empty disk | Disk restored from an old copy |
|---|---|---|
| BookKeeper (start tested) | Refuses to start | Starts |
| ZooKeeper (tested) | Votes by default, and lost an acknowledged write | Votes, and lost an acknowledged write |
| Ratis (source read) | Formats it; candidates with committed entries ignore its vote | No check found |
| JRaft (source read) | Votes | No check found |

## Leases

The usual lease is an ephemeral node in ZooKeeper. With three ZooKeeper 3.9.6 servers and 12 healthy sessions beside the holder's:

| Session timeout | Holder paused: lease ends after (maximum) | Holder and ZooKeeper leader paused: lease ends after | Healthy sessions that expired too |
|---|---|---|---|
| 1.5 s | 1.55 s | 2.42 s | 33 of 96 |
| 2 s | 1.96 s | 2.90 s | 14 of 96 |
| 3 s | 3.06 s | 3.94 s | 9 of 96 |
| 4 s | 4.04 s | 4.94 s | 1 of 192 |

A timeout that is short enough for a 3 s failover makes healthy owners lose their shards whenever ZooKeeper's leader fails. With the safe 4 s, the
separately measured steps of a BookKeeper failover add up to 5.6 s. ZooKeeper is quick as a plain compare-and-set store: 85 writes took a median of
13 to 21 ms pipelined, 8 to 12 ms as one transaction, and 175 to 204 ms one after another.

## Choice

Our own fenced log on RocksDB, leases granted by the replicas, and ZooKeeper only for epochs and placement. Speed was not the reason. BookKeeper
accepts an old disk, fails over in about 5.6 s, and stores ledgers, so 2 million snapshots and histories would have needed a second replicated store.
The price is that the log's correctness is ours to show, which is why it runs in a deterministic simulator.

Not measured: real network latency, separate disks, power loss, runs over a minute, and Raft with few groups or a shared log store.
