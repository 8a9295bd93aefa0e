# diverged-replica-erased: The last copy of lost edits was overwritten when its sequencer returned

**Found by** a model reviewer, from reading; it completed the loss in [storage-4](storage-4.md).

**Cause.** A replica whose committed entries contradicted its owner's assumed a forced recovery, and copied the shard.

**Fix.** It copies only if the record shows a recovery after those entries. Otherwise it logs an error and accepts no transfer, so the shard stays under-replicated until an operator has saved and replaced the disk.
It cannot see the contradiction if it returns after the owner's retained entries have expired.

**Test.** `VerificationTest.keepsLastCopyOfEntriesThatTwoOldDisksHaveLost`.

**Cost.** That manual step, only after failures beyond the guarantees.

## A related lead that shows no loss

A damaged replica drops its journal's tail when its copy begins. That is the one data loss that a shard survives: `discardedPosition` keeps the replica from supporting a shorter log, and it is not ready until it has those entries again. The code was left as it is.
