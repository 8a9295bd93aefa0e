# bad-blocks-exhaust-retry-timeout: a backup gave up on a shard with many bad blocks

**Found by** a model tester, in 1 of 2 runs on real processes, with 10 damaged documents and `--retry-timeout=10s`. The backup had no manifest.

**Cause.** Each damaged range takes several attempts at the shard, and their delays of 250 ms added up toward the timeout.

**Fix.** The timeout starts again after an attempt that has found a new damaged section, or has given one up as lost.

**Test.** `ClusterAccessTest.progressRestartsRetryTimeout` covers the timeout, but not which attempts count as progress. In one run of the tester's script, the backup finished after 16 s.

**Limit.** Each attempt still reads the shard from its start.
