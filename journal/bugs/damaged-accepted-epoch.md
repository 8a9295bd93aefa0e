# damaged-accepted-epoch: one damaged file on one coordinator blocked the cold start

**Found by** a model tester, on real processes of 0.5.0 (core-1). After a power loss nothing was served, because one of the two voters halted at every start.

**Cause.** `MemberDisk` did not read `acceptedEpoch`, so the member reported a position and was chosen, and ZooKeeper then refused the file.

**Fix.** A database counts as empty if that file is unreadable, or below `currentEpoch`. A voter that fails to start for another reason, such as a full disk, is still chosen again.

**Test.** `DamagedDatabaseTest.damagedAcceptedEpochCountsAsEmptyButMissingOneDoesNot`.
