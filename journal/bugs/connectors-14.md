# connectors-14: an abort rejected with a `DOMException`

A model tester found it in release 0.3.0. The SDK promises a `LatticeError`.

**Cause and fix.** It threw the signal's reason, which is now the `cause` of an error with the code `aborted`.

**Test.** `web/client/test/unit/slow-transfers.test.ts`.
