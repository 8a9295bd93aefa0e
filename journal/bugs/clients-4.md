# clients-4: a reader stayed stale after a paste, with the status saved

A model tester found it on `672cf1ba`, with real processes. The refused reader of [clients-2](clients-2.md) was second to last, so the last one moved into its index and the loop ended without an exception. That file has the fix and the test.
