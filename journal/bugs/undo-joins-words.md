# undo-joins-words: an undo joined another user's characters to a word of the contract, unmarked

**Found by** a model tester, on real processes, also in release 0.3.0.

Alice types ` and 30` after `250`. Bob makes it `3000`. Her undo left `25000`, unmarked, and a freeze succeeded.

**Cause.** An undo was marked only if it deleted text on both sides of another user's, or joined lines.

**Fix.** `findChangedNeighbors` marks a deletion beside another user's insert that joins two words, or leaves a part of the word that this user extended.

**Test.** The cases on extended numbers and words in `web/client/test/unit/undo-after-remote-change.test.ts`, which fail without the fix. The tester's cases were repeated on a cluster.
