# stale-retraction-removes-conflict: a delayed `DELETE ?reverted=true` removed a reopened conflict

A model tester found it with real processes. No release had it. A redo retracted the mark on `400250`, and one attempt of that request waited in a paused gateway. An undo reopened the conflict, the attempt removed it permanently, and a freeze sealed the text.

**Cause.** A retraction deleted a mark whose passage had its first text, and `KeyedRequests` did not log its success.

**Fix.** A retraction leaves a mark open whose first text has returned. Its success is logged with its `Idempotency-Key`, so a later attempt changes nothing. That costs one more commit for each retraction.

**Tests.** `LateDismissalTest.keepsAConflictThatReopenedBeforeItsRetractionArrived`, `ignoresALateAttemptOfARetraction`.
