# undo-marks-equal-phrase: an undo marked the first equal phrase instead of the moved one

**Found by** a model tester, on real processes.

Alice types ` within thirty days`. Bob deletes it and undoes that. Her undo marked an earlier clause with that phrase, and not her text.

**Cause.** After `3d8b6ee8`, the undo searched the whole document for the reinserted text, and took its first occurrence.

**Fix.** That search is removed. The text is [followed by index](undo-misses-revised-text.md) from the insert. An insert is matched to at most one deletion, so the move of another, equal phrase is not taken for it.
Where restored words are still found by text, a run of nine equal words now takes precedence over one of five.

**Test.** The property test "an undo marks its moved text, and no equal text elsewhere" in `web/client/test/unit/undo-after-remote-change.test.ts`, which fails without the fix. The tester's case was repeated on a cluster.
