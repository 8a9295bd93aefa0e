# A wrong clock on the archiver shifted the time of a restore

**Found** by a tester of the archive, on 0.5.0 (archive-5). With that clock 60 s ahead, `restore --time` exited with 0 and `seq=3` instead of 54.

**Cause.** Segments, cursors and base copies had the archiver's times, and `ShardLog` preferred those to the records' own.

**Fix.** They have [the owners' times](../archive-faults.md#time), and the records' times take precedence. In an archive of 0.5.0, a base copy or an undated record can still have the wrong time.

**Test.** `ArchiveScheduleTest`, whose archivers are up to 30 days off.
