# storage-6: After a coordinator restarted from a snapshot, moves were undone and the sequencers deleted every replica

**Found by** a model tester, on real processes of 0.3.0, whose documents named the window. One coordinator was cut off during the moves, a second was down afterwards, and the third restarted from an earlier snapshot.

**Cause.** A restarted coordinator voted if its crash marker and a running peer agreed with its disk. The marker was part of the snapshot, and the peer had not heard the lost writes. [operator-4](operator-4.md) explains the deletions.

**Fix.** That proof is removed, with the coordinators' markers and position messages. Its branch for a clean stop went too, because a peer that is cut off misses the next start. A restarted coordinator needs a quorum of the others, or answers from all.

ZooKeeper renames snapshots and epoch files without a sync of the directory. That came from reading; the directory is now synced, and no test covers it.

**Test.** `CoordinatorRestartTest.restartWhileAnotherMemberIsDownWaitsUntilThatOneAnswersEvenEmpty`.

**Cost.** With one of three coordinators down, a restart of another stops failovers and the start of sequencers until the first one answers, even with an empty disk, or until `force-recover`. Running owners continue.
