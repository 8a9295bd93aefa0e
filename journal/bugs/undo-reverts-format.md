# undo-reverts-format: an undo reverted another user's bold, italic, underline, link or heading, unmarked

**Found by** a model tester for a heading, on real processes, and by reading for the others.

Alice moves, revises or deletes text. Bob formats it, or the text around it. Her undo restored the text without his format.

**Cause.** Only strikethroughs and scripts were recorded.

**Fix.** `RemoteChanges` records every attribute, and `findRevertedWords` marks a restored word that lacks it. `findLostFormats` marks restored text that lacks another user's format of the text that it replaces, or of that on both sides.

**Test.** The cases on formats, and the first property test, in `web/client/test/unit/undo-after-remote-change.test.ts`. They fail without the fix.
A test in `watched-changes.test.ts` asserted that such an undo leaves no mark. It now asserts the mark, and none if the format was undone.

**Cost.** The undo of a revision of 875,000 characters, whose 35,000 lines another user had made bold, took 3.4 s on a loaded machine.
