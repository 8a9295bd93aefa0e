# drafting-D10: Select All and Copy in a read-only document copied the whole page, without clause numbers

A model tester found it in release 0.3.0.

**Cause.** ProseMirror handles no keys while it is read-only, and does not see a selection that extends beyond it.

**Fix.** The page handles Select All and Copy outside editable text. It clamps the selection to the displayed document, and serializes that as the editor does.

**Test.** `web/editor/test/cluster/copying.test.ts`.
