# retyped-character-marked: a key that equals a character which two users deleted at once gets a false mark

**Found by** a model tester on real processes. It is a cost of [undo-reverts-shared-deletion](undo-reverts-shared-deletion.md).

Alice and Bob both delete `5`. One of them types `50` there, and the `5` is marked. So was `the`, after both had deleted a doubled `the ` and one deleted `the fee` and undid that.

**Cause.** The owner takes an insert of the shared text at its index for an undo.

**Fix, partial.** The mark ends for good if a deletion at its index has that text. A replacement around the index does not open it, nor does a key if more than one character was deleted.

**Open.** The undo of one character has the same entry as that key. Without the mark, the undo of `250` to `25` by both users would revert the other's deletion unmarked. Ending the mark at the next key was not tried.

**Test.** `SharedDeletionTest.marksOnlyAnUndo`. `marksNoTypedNumberThatStartsWithTheDeletedDigit` is expected to fail.
