# An import left the archiver minutes behind

**Found** on real machines, by [an import of 2 million contracts](../three-site-peak.md#import-and-restore) (JL2). The manual listed it as an exception to the bound of 10 s.

**Cause.** Nothing limited creations to the archiver's rate.

**Fix.** [Each read by the archiver grants credit](../archive-faults.md#imports) for creations, and for nothing else. Base copies use 16 threads instead of 4, since each waits a round trip per page; that was not measured across sites.

**Test.** `creationsWaitForAnArchiverWithABacklogAndEditsDoNot` and `archiverThatRepeatsItsRequestDoesNotStopCreations` in `FollowLogTest`.
