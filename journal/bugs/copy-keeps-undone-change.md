# copy-keeps-undone-change: a copy of a clause kept a change that its author had undone, unmarked

**Found by** a model tester on real processes.

Bob copies Alice's clause. She undoes her change in the original, and he then deletes the original. The copy keeps her change, unmarked.

**Cause.** A paste was compared only with the text that a step still had when its original was deleted, as in [undo-misses-copied-text](undo-misses-copied-text.md).

**Fix.** `StaleCopies` links the characters beside a change to those of a copy that its author had not seen. Once the former are deleted, the latter are marked. The link is in the checkpoint.

**Not chosen.** The first fix compared text in the tab that made the undo, so it needed that tab open, and gave false marks. Marking the copy at once would mark every clause that is used as a template.

**Test.** "The undo of …, marks the copy" in `web/client/test/cluster/simulated/undo.test.ts`.
