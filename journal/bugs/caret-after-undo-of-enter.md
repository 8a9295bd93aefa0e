# caret-after-undo-of-enter: an undo of Enter at a line's start left the caret on the previous line

A model tester found it in release 0.4.0. It showed once the caret had moved, or after a redo.

**Cause.** Enter at the start of a line and at the end of the one before it are the same edit.

**Fix.** `EnterHistory` remembers which key press added the line.

**Test.** The cases "after Enter at a line" in `web/editor/test/cluster/undo.test.ts`.
