# freeze-keeps-composition: after a freeze during a composition, the page showed other text than the frozen one

**Found by** a model tester, in Chromium on real processes. Release 0.3.0 has it too.

**Cause.** ProseMirror handles no `compositionend` in a read-only view, so the editor withheld that line's changes until a click.

**Fix.** A read-only view withholds nothing.

**Test.** `composition.test.ts`, "a freeze during a composition displays the withheld edits", which failed without the fix.
