# undo-marks-undone-format: a strikethrough that was undone caused a false mark

**Found by** a model tester, on real processes.

Alice moves a clause. Bob strikes `not` and undoes that. Her undo of the move marked `not`.

**Cause.** After `3d8b6ee8`, any recorded format change caused a mark, whatever its value.

**Fix.** Only the last value of each attribute counts, and only if the restored word has another.

**Test.** The cases on undone formats, and the first property test, in `web/client/test/unit/undo-after-remote-change.test.ts`. The case of the strikethrough fails without the fix. The tester's case was repeated on a cluster.
