# unrecognized-move: a short or heavily revised move brings back a deleted word unmarked

**Open.** A model noted it as a limit of the fix of [api-2](api-2.md). One user deletes a word. Another concurrently moves that word alone, or moves and rewrites its sentence.

**Cause.** A moved word under 12 characters, or a moved sentence that keeps under half of its words and no long block, counts as a deletion and new text. A lower threshold would link unrelated clauses.

**Expected to fail.** `OriginalCheckerTest.marksADeletedWordThatAShortMoveReinserts` and `marksADeletedWordThatAHeavilyRevisedMoveReinserts`.
