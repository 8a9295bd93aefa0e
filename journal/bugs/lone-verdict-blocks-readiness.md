# lone-verdict-blocks-readiness: a current follower stayed unready while it alone judged its owner degraded

**Found by** the simulator, with seeds 151047683, 151070373 and 151081473 on `7875fd29`: no repair in 60 s, although the shard was healthy and every edit was saved.

**Cause.** One follower judged the owner degraded and the other did not, so the first claimed the shard and the second kept refusing. Persistent refusals counted the replica as lagging, on the assumption that its peers hear an owner that it does not. That would block a rolling restart.

**Fix.** Refusals count only while the node itself sees no renewal of the lease. Why the verdicts differed for a minute was not traced; `EvictionCost` depends on each node's own history.

**Test.** `ReplicaLagTest.followerThatAloneJudgesOwnerDegradedIsNotLagging`.
