# undo-leaves-false-mark: a mark stayed after a redo, or after both users had undone one deletion

A model tester found the redo in release 0.3.0, as the third find of together-15. The two undos were a documented limit, and a browser test slept for 2.5 s to avoid them.

**Cause.** Both marks are right when they are made. Nothing ended them when their cause was reverted: the owner knows no wording for them.

**Fix.** `OwnMarks` follows the last 32 marks of a copy. One whose text is unchanged is dismissed when its step is reverted, once that edit is saved, or when the user's undo finds its text restored there.
It stays if another collision may have joined it, or if the redo fuses two words. A second undo marks the passage again.

**Failed attempt.** The dismissal was permanent at first. A model tester showed that a restore of the version between the undo and the redo then brought back the merged text unmarked. With `?reverted=true`, the owner ends the mark as an edit would.
`reverted-marks.test.ts` shows that. A mark that a redo retracts before it was sent is still not stored.

**Test.** "two undos of one deletion" and "the mark of an undo" in `web/client/test/unit/restored-text.test.ts`, and "a redo that restores the exact text" on a cluster. The browser test no longer sleeps.

**Cost.** Each entry moves up to 32 further ranges in a copy that has made marks. This was not timed.
