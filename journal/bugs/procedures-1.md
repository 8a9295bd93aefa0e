# procedures-1: Long after `force-recover`, one empty disk overwrote two intact replicas

**Found by** a model tester, on real processes of 0.3.0, in 7 of 11 runs.

**Cause.** The command stored a permission that only a new epoch ended. A shard whose owner was already repairing its followers never used it. At that node's next claim, it forced the takeover on its own answer, even with an empty disk.

**Fix.** The permissions are gone. Sequencers report the end of each non-empty log that has no owner, and the command itself replaces the shard's record by compare-and-set. The new record names the highest log and its prefixes of the same epoch.
An empty replica is never reported, so it is never chosen. Neither is a shard whose owner is repairing it, which now also keeps its generation. Permissions that 0.3.0 stored are ignored.

**Rejected, not built.** An expiry would depend on clocks. Withdrawing the permission at the command's end fails if the command is killed.

**Tests.** `MetadataRollbackTest.ignoresUnusedRecoveryPermissionWhenSurvivorReturnsEmpty`, `ShardRecoveryPlannerTest`.

**Cost.** The command observes the sequencers for 6 or 12 s, and needs all running ones on this release. A status grows by about 70 bytes for each shard without an owner.
