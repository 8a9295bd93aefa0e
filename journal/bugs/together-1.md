# together-1: an offline undo deleted a letter that another user had saved

A model tester found it in release 0.3.0. `Annex` became `nnex` beside a restored `Schedule A`, and `a deposit` lost its `a`.

[clients-1](clients-1.md) has the cause, fix and cost. The test is "a pending undo" in `web/client/test/unit/restored-text.test.ts`.

The editor's `concurrent-drafting.test.ts` has the case in two browser windows.
