# freeze-admits-last-announcer: a freeze sealed the late edit of an SDK of 0.3.0

A model tester found it with real processes. With two such clients, `300500` was frozen in 6 of 6 runs.

**Cause.** `ProvisionalOriginals.announcedSeq` keeps only the last announcement, so the waiting freeze refuses the first client's original.

**Fix.** A freeze no longer holds edits. It waits for every announcer and for each possible undo of an SDK of 0.3.0, or answers `overloaded` after 15 s. On real processes both seals showed in 2 of 2 runs before and in none after, and the longest delay of an edit fell from 7.2 s to 14 ms.

**Test.** `FreezeWaitTest`.

**Cost.** It caused [freeze-times-out-among-typists](freeze-times-out-among-typists.md).
