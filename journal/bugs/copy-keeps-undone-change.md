# copy-keeps-undone-change: a copy of a clause kept a change that its author had undone, unmarked

**Found by** a model tester on real processes.

Bob copies Alice's clause. She undoes her change in the original, and he then deletes the original. The copy keeps her change, unmarked.

**Cause.** A paste was compared only with the text that a step still had when its original was deleted, as in [undo-misses-copied-text](undo-misses-copied-text.md).

**Fix.** An undo or a redo compares the text around its first eight changes with the last eight pastes since its step (`stale-copies.ts`). If the user of such a paste then deletes the original, the changed text is marked in the copy. Like the other marks of an undo, that needs the tab that made it to be open.

**Regressions, fixed.** A model tester found a false mark if the copy and the original had become equal again, and that each undo indexed every recent paste. Both texts are now compared, and a paste is searched for the change first.

**Test.** The cases on a copied clause in `web/client/test/unit/undo-after-remote-change.test.ts`, the first of which failed without the fix. It was repeated on a cluster.
