# storage-6: After a coordinator restarted from a snapshot, moves were undone and the sequencers deleted every replica

**Found by** a model tester, on real processes of 0.3.0, whose documents named the window. One coordinator was cut off during the moves, a second was down afterwards, and the third restarted from an earlier snapshot.

**Cause.** A restarted coordinator voted if its crash marker and a running peer agreed with its disk. The marker was part of the snapshot, and the peer had not heard the lost writes. [operator-4](operator-4.md) explains the deletions.

**Fix.** That proof is removed, with the coordinators' markers and position messages. Its branch for a clean stop went too, because a peer that is cut off misses the next start. A restarted coordinator needs a quorum of the others, or answers from all.

ZooKeeper renames snapshots and epoch files without a sync of the directory. That came from reading; the directory is now synced, and no test covers it.

**Test.** `CoordinatorRestartTest.restartWhileAnotherMemberIsDownWaitsUntilThatOneAnswersEvenEmpty`.

**Cost.** With one of three coordinators down, a restart of another stops failovers and the start of sequencers until the first one answers, even with an empty disk, or until `force-recover`. Running owners continue.

That wait is needed. The restarted member and the running one have the same state whether or not the former has lost writes that it made with the member that is down.

## A coordinator whose process resumes from a snapshot

**It can lose writes, and no protocol prevents that.** Let A and B acknowledge a write while C is suspended; then A dies, B resumes from before the write, and C continues. B and C now hold exactly the state of a run in which A died before any write.
In that run they must elect a leader, or one failed machine would end all failovers. So only writes that wait for all three members can close the window, and those stop while one is down. The sequencers [store a lost revocation again](coordinators-lose-revocation.md).

**The first conclusion, that edits are then lost too, was wrong.** The replicas' promises record every epoch that has served. The loss needed a lost move, and two former replicas that had missed its end and served their old log. Three rules prevent that:

- A replica that has promised an epoch beyond the record supports no claim. A majority promised the move's joint epoch, so no record from before it can be claimed. This replaces a rule that continued with the replicas of the highest promise, which could be the joint one.
- A claim of the joint record aborted the move, [which was still unsafe](lost-step-of-move.md). It needed the votes of so many next replicas that the rest are no majority. They promised the finishing epoch to nobody, so that epoch has not served and never will. Merely asking them left a race with a paused new owner.
- An owner that has tried to store the finishing record never aborts the move itself.

A shard whose record was lost is therefore served by its true replicas, or not at all. `force-recover` then finds the newest log ([operator-4](operator-4.md)).

That stop cannot be removed with what replicas store. After a restart, two replicas with a promise beyond the record have the same state whether the lost epoch was a handover, or a move whose new replicas have since saved edits.
They must wait in the second case, so they wait in the first (`MetadataRollbackTest.servesShardAfterCoordinatorsHaveLostHandover`, expected to fail).
Writing back a record that a running node remembers was not built: it could replace an abort of its move that has served since.

**What no fix can cover** is a sequencer and a coordinator that resume together, as on one of three machines, in the run above. Take the write to be an edit: A and B must acknowledge it, because only C has failed, and B and C must later serve, because to them only A has.
That takes a fault of all three machines.

**Tests.** `MetadataRollbackTest`: `quorumThatMissedEndOfUndoneMoveDoesNotServeItsOldLog`, `abortedMoveIsNotFinishedUnderLostRecord` and `ownerDoesNotAbortMoveWhoseFinalRecordMayHaveBeenStored`. They roll back the simulated coordinators' record; no real machine was resumed.

**Cost.** After the coordinators have lost an epoch that served, the shard's next failover needs `force-recover`, which changes its generation. An owner's failure during the joint epoch also needs two of the three next replicas.
