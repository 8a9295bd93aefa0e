# A step of the archiver's clock erased the archive's history

**Found** by a tester of the archive, on 0.5.0 (archive-10). After 10 s with a clock 30 days ahead, a restore to 40 s ago was refused for good.

**Cause.** The horizon was the archiver's wall clock minus the retention.

**Fix.** It is [the sequencers' median](../archive-faults.md#time), and follows a forward step only after an hour. A copy that a backward step has dated too early replaces no older one, in expiry or in a restore.

**Test.** `ArchiveScheduleTest`, and `ArchiveFaultTest.briefStepOfEveryClockErasesNothing`.
