# known-reused-client-seq: another delta under a saved ID got 200

A model tester found it on `672cf1ba`, with real processes. These are the last two ways in [api-5](api-5.md), which has the cause, the fix and the tests.
