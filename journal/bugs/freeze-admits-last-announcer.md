# freeze-admits-last-announcer: a freeze sealed the late edit of an SDK of 0.3.0

A model tester found it with real processes. With two such clients, `300500` was frozen in 6 of 6 runs.

**Cause.** `ProvisionalOriginals.announcedSeq` keeps only the last announcement, so the waiting freeze refuses the first client's original.

**Open.** No fix was tried.
