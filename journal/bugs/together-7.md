# together-7: undo of Enter joined another user's paragraph to the next, with no mark

A model tester found it in release 0.3.0. Bob typed in the line that Alice had just added. Her undo made `Interest is 5%.Termination`.

**Cause.** An undo noticed only inserts that joined one of its words, or that lay between two of its deleted parts.

**Fix.** Each span records the last insert beside it. If deleting such a span puts text of two lines in one, the junction is marked. Removing a whole line is not.

**Test.** `web/client/test/unit/restored-text.test.ts`. **Cost.** One more field per span.

The editor's `concurrent-drafting.test.ts` has the case in two browser windows.
