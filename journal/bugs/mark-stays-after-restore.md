# mark-stays-after-restore: correct text stayed marked after a restore

A model tester saw it: `24 24 months` was marked, a restore made it `24 months`, and that stayed marked.

**Cause.** The owner ended a mark without wordings only when none of its text was left, and a restore changes only what differs.

**Fix.** A restore that changes the passage ends the conflict if its version precedes the merge. A mark stores the first version of all conflicts that have joined it. It is stored after its merge, so `RestoredVersion` also requires a later edit by one of its users, and either a pause of 4 s or a single edit of whole words. Otherwise the mark stays, because that version may read `3005`.

**Tests.** `PartialRestoreTest`, and "the mark of an undo ends when a restore" in `web/client/test/cluster/reverted-marks.test.ts`, fail without the fix.
