# A restore to a time omitted earlier comments, names and dismissals

**Found** by a tester of the archive, on 0.5.0 (archive-2). Changes from 30 s before `--time` were missing, with exit code 0, if their segment was written after it.

**Cause.** Only entries and freezes had a time. Other records were dropped unless a later entry or their segment preceded the target.

**Fix.** `RecordTimes` [appends the time](../archive-faults.md#time) to those records. If an undated one may be on either side of the target, the restore fails, and names its document and an earlier time.

**Test.** `ArchiveScheduleTest`, `RecordTimesTest`, `ArchiveFaultTest.recordWithoutATimeRefusesOnlyTheTimesThatItMayPrecede` and `ArchiveClusterTest`.
