# many-shards-collapse: a cluster with 8,192 shards collapsed without a fault

**Found by** a model tester, on real processes: edits waited 43 s, and a coordinator ran out of memory.

**Cause.** Every finished compare-and-set built a future over all pending watch reads, which is quadratic in simultaneous claims. Requests then timed out, and the new sessions caused more claims.

**Fix.** `PendingReports` chains the reads, so each read and each write adds constant work.

**Measured** with the tester's script, with the whole cluster and its load on four cores of a busy machine. Before, the benchmark could not create its documents. Afterwards the p99 without a fault was under 70 ms. A killed sequencer paused edits for 3.1 and 2.5 s, over the bound of 1 s, while those cores were saturated. A few requests still time out during the creation.

**Tests.** `PendingReportsTest` counts the dependents of a read. `ShardCountTest` counts simulated events and record accesses per shard, for a creation and a failover: 18.5 and 14.1 with 256 shards, 13.6 and 14.0 with 8,192.
