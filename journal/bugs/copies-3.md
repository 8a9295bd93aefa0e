# copies-3: an undo of a recent resolution brought back unmarked text

A model tester found it in release 0.3.0. After a shard move or 10 idle seconds, only 34 to 38 of the last 50 resolved conflicts reopened.

**Cause.** The order in which marks had ended existed only in memory. A reloaded table evicted them in the order of their random IDs.

**Fix.** A mark stores the entry that ended it, and eviction sorts by that. Below feature level 4 the version in which it was last stored stands in.

**Test.** `MarkPersistenceTest.reopensTheLast50Resolutions`.
