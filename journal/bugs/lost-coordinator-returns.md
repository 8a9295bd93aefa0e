# lost-coordinator-returns: a coordinator that was declared lost returned, and undid `force-recover`

**Found by** a model tester, on real processes of 0.5.0 (operator-2-1). After a cold start, the shard records were those from before the recovery. With two returned sequencers, a read lacked an acknowledged edit, and its `seq` was used again. A member that was only paused rejoined with a different database.

**Cause.** The recovery raised the shards' epochs, but not ZooKeeper's. The new history continued in an epoch that the lost members had used or passed, so their disks won a cold start, and a leader took their last zxid for one of its own. A leader could also bring a member up to date from its log files, which lack the recovery's change.

**Fix.**

- The recovery's snapshot begins a ZooKeeper epoch that is 65,536 above both the source's and the seconds since 2026. The time orders two recoveries from different disks.
- That snapshot is the only write. `MemberDisk` raises the epoch files to it, also after a crash in between.
- A leader never synchronizes a follower from its log files. One that is over 500 transactions behind copies the tree, as every restarted member already did.

**Not chosen.** Writing the epoch files first: an interrupted recovery would leave an outdated database that wins every election, without new generations. Storing the lost members: a replacement has the same address.

**Cost.** Once the snapshot is written, the recovery must be completed by repeating the command, even if the lost members return first. The source must run this release.

**Tests.** `LostMemberReturnTest`. The tester's three scenarios passed on real processes, once each.
