# lost-step-of-move: one lost coordinator write around a move still let two histories serve

**Found by** the Spin model of the log, after [record-versions-reused](record-versions-reused.md). About 3,000 random schedules with rollbacks had missed all three, which need a write that is stored long after it was decided.

| Schedule | Fix |
|---|---|
| Two next replicas vote for the abort of a move without knowing its final record. One of them then claims that record, and serves. It is lost, and the abort is stored with the old votes, at the same epoch | A claim keeps the move, so its takeover fences both majorities after the record is stored. That owner then finishes or cancels. Votes no longer promise anything |
| A move finishes and is lost. A claim with votes from before it is stored at the joint epoch, and cannot fence. The next claim could, because a promise of that epoch was not a later one | A promise of the record's epoch to another owner also withholds a vote |
| The owner's write that cancels the move has no outcome. Others serve after it, it is lost, and the owner now finishes | The first attempt, either way, is final |

Only the process that started a move still [aborts it without votes](cut-during-move-stops-shard.md), while it has promised no other record. That abort now raises the epoch by one instead of two, with which a stale owner passed a lost claim, joint record and final record in the model.

**Cost.** If the owner fails during the joint epoch, a failover needs a verified majority of the next replicas, or answers from all members. Before, any answer of that majority sufficed.

**Tests.** `LostMoveTest` has the three schedules. `MetadataRollbackTest.nextReplicaWithEmptyDiskRenewsItsPromiseNotToFinishMove` went with that promise.
