# together-11: a saved deletion was reverted when another user removed and restored the text around it

A model tester found it in 0.3.0, in the editor: Backspace and Ctrl+Z on a clause, or on the whole contract, and then any other change in it. It is [api-2b](api-2b.md) through a browser, with the fix and the test of [api-2](api-2.md).

The editor's `concurrent-drafting.test.ts` has the case in two browser windows.
