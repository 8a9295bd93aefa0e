# operator-2: a long backup gave up at its first failover

**Found by** a model tester, on real processes of 0.3.0.

**Cause.** `--retry-timeout` counted from a shard's first failure, which is usually the wait for the owner's next apply. Two minutes of transfer then used it up.

**Fix.** Only failed requests and the delays after them count.

The tester also suspected, from reading, that the 15 s for one response cannot carry a 48 MB value over a slow link. That timeout now counts only seconds without traffic.

**Tests.** `ClusterAccessTest` and `SequencerConnectionTest`. The latter uses a test double; a real slow link was not run.
