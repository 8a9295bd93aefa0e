# A refused deletion was reported as recovered after 5 s

**Found** by a reviewer of outside assumptions, on 0.5.0 (assumptions-4). No alert covered it, and it ended the pass.

**Cause.** Expiry ran within the loop of base copies, which recorded the pass as done before it began.

**Fix.** Expiry has its own thread and its own problem, which lasts until a pass has none. A pass continues after a failed deletion, and is repeated with a backoff. `LatticeArchiveExpiryFailing` reports it.

**Test.** `lockedVersionsAreReportedAndRetriedWhileArchivingContinues` and `undeletableObjectKeepsNoOther` in `ArchiveFaultTest`, and the rule tests.
