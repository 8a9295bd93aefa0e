# storage-6: After a coordinator restarted from a snapshot, moves were undone and the sequencers deleted every replica

**Found by** a model tester, on real processes of 0.3.0, whose documents named the window. One coordinator was cut off during the moves, a second was down afterwards, and the third restarted from an earlier snapshot.

**Cause.** A restarted coordinator voted if its crash marker and a running peer agreed with its disk. The marker was part of the snapshot, and the peer had not heard the lost writes. [operator-4](operator-4.md) explains the deletions.

**Fix.** That proof is removed, with the coordinators' markers and position messages. Its branch for a clean stop went too, because a peer that is cut off misses the next start. A restarted coordinator needs a quorum of the others, or answers from all.

ZooKeeper renames snapshots and epoch files without a sync of the directory. That came from reading; the directory is now synced, and no test covers it.

**Test.** `CoordinatorRestartTest.restartWhileAnotherMemberIsDownWaitsUntilThatOneAnswersEvenEmpty`.

**Cost.** With one of three coordinators down, a restart of another stops failovers and the start of sequencers until the first one answers, even with an empty disk, or until `force-recover`. Running owners continue.

**Still open: a coordinator whose process resumes from a snapshot.** Let A and B acknowledge a write while C is cut off; then A dies, and B resumes from before the write. B and C now hold exactly the state of a run in which A died before any write.
In that run they must elect a leader, or one failed machine would end all failovers. So only writes that wait for all three members can close the window, and those stop while one is down.

Its consequences are bounded instead ([operator-4](operator-4.md)): no replica is deleted, replicas that have learned of their removal form no quorum, and `force-recover` finds the newest log. A lost revocation stays lost.
