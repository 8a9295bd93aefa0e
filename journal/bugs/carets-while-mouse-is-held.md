# carets-while-mouse-is-held: remote carets and highlights were drawn at wrong text during a mouse selection

A model tester found it in release 0.4.0.

**Cause.** They used indexes of the SDK's copy, while the screen lacked the withheld edits.

**Fix.** Each index is converted through the render buffer.

**Test.** `web/editor/test/cluster/held-mouse.test.ts`.
