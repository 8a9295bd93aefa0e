# retraction-misses-renewed-mark: a quick redo left the mark of its undo, or removed it permanently

CI found it once, and a stress test in 40 of 120 runs. No release had it.

**Cause.** An undo's second report that arrived after the redo counted as [a later conflict](dismissal-removes-later-conflict.md), so the mark got a new ID and the retraction missed it. Also, the SDK dropped `reverted=true` from a retraction that was queued while its mark was being stored, so a restore could not reopen that mark.

**Fix.** A mark keeps its ID if the joining one was made on the same first text. The SDK keeps the flag until the retraction is sent. The stress test then passed 120 of 120 runs.

**Tests.** `LateDismissalTest.retractsAConflictWhoseSecondReportFollowsTheRedo`, and "a retraction that is queued while its mark is being stored has reverted=true" in the SDK's unit test `conflicts.test.ts`, which fails without the SDK's part.
