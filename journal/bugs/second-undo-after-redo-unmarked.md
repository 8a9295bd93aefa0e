# second-undo-after-redo-unmarked: after one user's undo and redo of a shared deletion, the other's undo is unmarked

**Found by** a model tester on real processes, in 6 of 400 random schedules.

Alice deletes `not pay 250 ` while Bob deletes `shall not `. She undoes and redoes. His undo then brings back `not`, unmarked.

**Cause,** by reading. The SDK's mark of her undo covers that of [the shared deletion](undo-reverts-shared-deletion.md), which the owner then removes, so nothing awaits his undo. The tester suspected the rule for [adjacent deletions](retyped-character-marked.md); the case passes without the SDK's mark.

**Open.** Keeping the covered mark as an ended one was not tried.

**Test.** `SharedDeletionTest.marksTheOtherUsersUndoAfterARedo` is expected to fail.
