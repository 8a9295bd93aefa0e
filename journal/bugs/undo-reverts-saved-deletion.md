# undo-reverts-saved-deletion: the undo of a revision or a move brought back a deleted word, or repeated the clause, unmarked

A model tester found both, also in release 0.3.0. Alice pastes a revision over a clause, or moves it. Bob deletes `not`, or moves the clause again. Alice's undo restored `not`, or a second clause, and a freeze succeeded.

**Cause.** The spans kept nothing of a step's text that another user deleted, and the owner saw no concurrent entry.

**Fix.** `RemoteChanges` records other users' deletions, strikethroughs and scripts in text of any step, with their context. `findRevertedWords` finds those words in the text that an undo restores, and they are marked.
It compares text, because a cut and its paste are separate steps. The thresholds are in docs/lawyers/conflicts.md. Other formats are in [undo-reverts-format](undo-reverts-format.md).

**Test.** `web/client/test/unit/undo-after-remote-change.test.ts`: the cases on revisions and moves, and a property test with tagged words. They fail without the fix. The tester's cases were repeated on a cluster in Chromium.

**Cost.** A remote deletion now reads its text. The recording adds 1% to 7% to the executed blocks per entry in `entry-cost.test.ts`. The undo of a revision of 883,000 characters that another user had deleted took 1.3 s of CPU.
