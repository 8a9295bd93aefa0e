# An archiver that was cut off from the cluster kept the other on standby

**Found** by a tester of the archive, on 0.5.0 (archive-1). After a cut of 60 s, the archive lacked all 105 edits.

**Cause.** The active archiver rewrote the head although no owner answered, and the standby judged only its age.

**Fix.** The head says how much of the cluster its writer reaches, and [a standby that reaches more takes over](../archive-faults.md#the-active-role).

**Test.** `standbyReplacesAnArchiverThatReachesLessOfTheCluster` and `unservedShardCausesNoTakeover` in `ArchiveFaultTest`.
