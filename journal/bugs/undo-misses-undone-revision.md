# undo-misses-undone-revision: an undo did nothing, unmarked, after another user had undone a pasted revision

**Found by** a model tester, on real processes. It was a regression of `b6a3b921`.

Alice makes `250` `2500`. Bob pastes a revision over the clause and undoes that. Her undo left `2500`, unmarked.

**Cause.** His undo restored the first deleted passage exactly, so no other was aligned. But the revision had taken her text from that passage.

**Fix.** An exact restoration counts for all of its passage, and ends the search only if nothing of that passage was taken before.

**Test.** The cases "a key in a clause" in `web/client/test/unit/undo-after-remote-change.test.ts`, which fail at `b6a3b921`.
