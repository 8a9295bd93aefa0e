# offline-dismissal-lost: a conflict that was kept offline returned after a reload

**Found by** a model tester, in Chromium.

**Cause.** A dismissal was a queued HTTP request, which the record of unsaved edits did not hold.

**Fix.** It is a pending edit, and so is stored, shown as unsaved and recovered like any other.

**Test.** "Keeping its text offline, and reloading" in `web/client/test/cluster/simulated/resolving.test.ts`, at feature levels 4 and 5, and the same on real processes in `web/client/test/cluster/conflicts.test.ts`.
