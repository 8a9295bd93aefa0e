# One damaged segment dropped the later edits of unaffected shards

**Found** by a tester of the archive, on 0.5.0 (archive-9). `--allow-incomplete` restored `seq=1` of 21.

**Cause.** `ShardLog` ignored every page after a lost segment, although the next cursor shows whether a shard had entries in it.

**Fix.** A contiguous cursor ends the interruption. An archiver that finds the last segment damaged now also reads its entries again, from an earlier segment's cursors.

**Test.** `lostSegmentStopsOnlyTheShardsThatItHeld` and `newArchiverReadsTheEntriesOfADamagedLastSegmentAgain` in `ArchiveFaultTest`.
