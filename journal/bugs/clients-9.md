# clients-9: recovered text was garbled if another user edited meanwhile

A model tester found it in release 0.3.0. `USD 1250` was reported as eight lines in reverse order.

**Cause.** The SDK composed log entries that had other entries between them.

**Fix.** It composes the record's own edits, which are consecutive.

**Test.** "reports recovered text as it was typed" in `web/client/test/unit/persistence.test.ts`.
