# connectors-12: `waitUntilSaved()` hung with the store, although the edits were saved

A model tester found it in release 0.3.0. The store listed a record, but never finished deleting it.

**Cause.** The wait included that deletion.

**Fix.** The completion of [clients-8](clients-8.md) settles before any write.

**Test.** "resolves waitUntilSaved although the deletion of a recovered record hangs" in `web/client/test/unit/persistence.test.ts`.
