# One truncated S3 response made the archiver delete an intact base copy

**Found** by a tester of the archive, on 0.5.0 (archive-11). After one such read of the oldest manifest, that copy and its log were gone. During `restore --time`, the same fault on a later segment gave exit code 0 and a deleted document.

**Cause.** The HTTP client of JDK 17 reports an early close as the end of the body, so the object counted as damaged. `Expiry` deleted whatever no readable manifest named, and a restore only warned about a later segment.

**Fix.** `ContentLengthCheck` makes the SDK repeat such a response, also for a listing. Damage counts only after three reads. `Expiry` [deletes only what precedes verified copies](../archive-faults.md#expiry). A restore refuses a lost segment that may hold a deletion, hold or revocation.

**Test.** `S3ResponseTest`, `ArchiveScheduleTest`, and `unreadableManifestIsKeptAndReportedUntilItCanBeRead` and `earlierTimeIsRefusedIfALostSegmentHasADeletion` in `ArchiveFaultTest`.
