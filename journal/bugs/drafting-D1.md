# drafting-D1: Ctrl+Z in a dialog or a version preview deleted saved clauses behind it

A model tester found it in release 0.3.0. No notice appeared.

**Cause.** Chromium has one undo stack per frame. Once the focused field has no step left, it sends `beforeinput` with `historyUndo` to the editor, which undid a step.

**Fix.** The binding cancels that event, and undoes only if it has the focus.

**Test.** "Ctrl+Z in the link dialog" and "in the version preview" in `web/editor/test/cluster/undo.test.ts`.
