# slow-storage-leaves-origin: the editor left the origin that held its unsaved edits

A model found it by reading the code.

**Cause.** IndexedDB that did not answer within 2 s counted as empty, so the page moved to the first gateway's origin, which cannot read those edits.

**Fix.** The page stays after that timeout.

**Test.** "the page stays on another gateway's origin" in the editor's `unsaved-edits.test.ts`, which fails without the fix.
