# full-disks-reported-served: with two full disks nothing was saved, but no shard was reported as unserved

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

**Cause.** `admin status` and `lattice_coordination_shards_unserved` repeated the owner's report, which counts reachable replicas whatever their disks do.

**Fix.** `ClusterView.isUnserved` also requires a majority of live replicas with working disks. Placement and `force-recover` keep the owner's report, so that a full disk starts no recovery.

**Test.** `AdminDecisionsTest.reportsShardAsUnservedIfNoMajorityOfItsDisksWorks`, which failed without the fix. The tester's script now shows 6 of 6 shards as unserved.
