# record-3: a mark and a freeze both succeeded

A model tester found it in release 0.3.0, by checking a record of requests. A document was frozen with an open conflict in over half of the trials that sent both at once.

**Cause.** The freeze saw only committed marks. A mark that waited for its round, or for its commit, was logged after it.

**Fix.** A freeze proceeds only at a moment at which `ConflictWorker.isCurrent` holds: no check is pending, no mark is queued, and the marks have followed every appended entry. It skips the worker only if the document has none, and never had a conflict.

**Tests.** `ConflictTest.refusesAFreezeThatFollowsAQueuedMark` and `refusesAFreezeDuringWhoseRoundAMarkArrives`.

**Cost.** A freeze within 10 s of a check waits for a round, whose interval is 200 ms.
