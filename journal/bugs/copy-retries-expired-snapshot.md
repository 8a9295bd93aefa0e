# copy-retries-expired-snapshot: a shard copy never finished after a salvage of its source

**Found by** a model that reviewed [the salvage without an exit](../scrub.md#salvage-without-an-exit).

**Cause.** A salvage fails every later read of the old store's snapshots. The receiver's stored cursor names such a snapshot, and each retry renewed its timeout. While the source owned the shard, the copy failed forever, and the shard had two replicas.

**Fix.** A source releases a snapshot whose read has failed, so the next request starts the copy again.

**Test.** `StorageTest.copyRestartsAfterSalvageOfItsSource`, which timed out before. It expires the simulated store's snapshots; no test copies a shard during a salvage of RocksDB.
