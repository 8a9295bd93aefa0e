# outdated-coordinator-joins: a coordinator of an earlier release joined at a level that it does not support

**Found by** a model tester, on real processes of 0.5.0 (operator-2-3). It was ready and voted, and `admin status` said `HEALTHY`. No wrong data was seen.

**Cause.** Only sequencers compared the cluster's level with their release.

**Fix.** A coordinator halts at its start if the level is above its release's, before it is ready. `admin status` reports a coordinator below the level as a problem.

**Limit.** Coordinators of 0.5.0 and earlier have no such check. ZooKeeper's protocol does not carry the release, so the others do not refuse them.

**Tests.** `LevelMigrationTest.refusesLevelThatThisReleaseDoesNotSupport` and `AdminDecisionsTest.coordinatorBelowFeatureLevelIsNotHealthy`.
