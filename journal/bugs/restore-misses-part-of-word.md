# restore-misses-part-of-word: a restore brought back a conflict within a word, unmarked

**Found by** a model with a random driver of three or four writers, on real processes. The passage was a suffix that a concurrent move had left before another word, and its line had since been changed and moved.

**Cause.** A restore was searched for the passage only as whole words, or between the text that had last surrounded it.

**Fix.** If the restored version had the conflict, its only inserted occurrence is marked, also within a word. The driver's seed now passes.

**Test.** `PartialRestoreTest.reopensAPartOfAWordThatARestoreBringsBackBetweenOtherText`, which fails without the fix.
