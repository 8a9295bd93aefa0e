# clients-8: `waitUntilSaved()` resolved although recovered edits were rejected

A model tester found it in release 0.3.0. The document had been frozen.

**Cause.** The wait ended when a record was saved or rejected.

**Fix.** Each record has a completion that rejects with the code of its rejection. `openDocument` still succeeds.

**Test.** "rejects waitUntilSaved if recovered edits are rejected" in `web/client/test/unit/persistence.test.ts`.
