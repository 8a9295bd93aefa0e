# clients-11: a hung token function kept a request from ending

A model tester found it in release 0.3.0. Neither the timeout, an abort nor `close()` ended it.

**Cause and fix.** The call of the function was awaited without them. It now shares one interruptible wait with the backoff.

**Test.** `web/client/test/unit/slow-transfers.test.ts`.
