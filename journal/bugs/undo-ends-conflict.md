# undo-ends-conflict: an undo ended a conflict, and left text that nobody wrote

**Found by** a model tester in Chromium and Firefox. Release 0.3.0 has it too.

Alice, offline, types `300` over `250`, and Bob deletes that clause. She sees the conflict, and undoes. The next line reads `25030 days`, the conflict is gone, and a freeze succeeds.

**Cause.** The owner ends a conflict whose whole text is replaced, and cannot tell an undo from retyping. The SDK added no mark, because Bob's deletion, transformed around her insert, touched only one side of her tombstone.

**Fix.** An undo or a redo that replaces a whole open conflict by other text than a wording marks that text (`overwritten-conflicts.ts`). Deletions count on both sides of the whole replacement.

Of the tester's 968 pairs of edits, 81 ended unmarked with other text than the other user's. With this fix and [undo-reverts-shared-deletion](undo-reverts-shared-deletion.md), 7 do. In those, both users deleted the same newline or set the same format, and the undo reverts that.

**Test.** "the undo of $own, which conflicts with $other, is marked" in `web/client/test/cluster/reverted-marks.test.ts`, and "an offline replacement in a deleted clause" in `undo-after-remote-change.test.ts`. The tester's cases were repeated in Chromium.
