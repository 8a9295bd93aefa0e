# A suggester's stored edits were neither saved nor returned

A model tester found it in release 0.5.0 (sdk-1), after an acceptance or a change of the role. The recovery opened a connection every second, and the status was `saved` in between.

**Cause.** The recovery had its own handling of refusals, which took the owner's `forbidden` for a token's error and kept the record. The client ID was closed, so every attempt failed alike.

**Fix.** `Session` [resubmits](../sdk-resubmission.md) for the recovery as for an open document. The status is not `saved` before the first scan of the store, before a rejection is listed, or while a read-only role leaves a record.

**Test.** `recovery-schedules.test.ts` and `resubmission.test.ts` in `web/client/test/cluster/simulated`.
