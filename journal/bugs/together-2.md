# together-2: undo did not bring back a word that another user's text contained

A model tester found it in release 0.3.0. The undo of a deleted `not ` did nothing after another user had typed `whether or not notified ` there.

[clients-1](clients-1.md) has the cause, fix and cost. The word now returns and the passage is marked, as `web/client/test/unit/restored-text.test.ts` shows.

The editor's `concurrent-drafting.test.ts` has the case in two browser windows.
