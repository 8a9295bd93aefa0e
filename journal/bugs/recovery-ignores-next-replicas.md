# recovery-ignores-next-replicas: `force-recover` ignored the next replicas of a move

**Found by** a model, from reading, and shown in unit tests. The command left a shard unserved whose next replicas were lost. It also continued from a lagging survivor while next replicas, which may hold newer edits, were down but not named as lost.
Two attempts on real processes did not reach that state.

**Cause and fix.** `ShardRecoveryPlanner` looked only at `replicas`. It now treats both sets of a joint record alike.

**Tests.** `ShardRecoveryPlannerTest.forcesMovingShardWhoseNextReplicasAreLost` and `waitsForNextReplicasThatAreDownButNotLost`.
