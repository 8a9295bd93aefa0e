# backup-omits-tombstone: a document that was deleted after it became unreadable was missing from the backup

**Found by** a model, as a lead, and reproduced on real processes. The source answered 410, the restored cluster 404, and so its ID could be created again. `omitted.txt` named the range.

**Cause.** The end of a lost range is located approximately, and was rounded up to the end of the deleted document. The deletion also left the part of a lost range that follows the document's last possible key.

**Fix.** The deletion covers the document's whole key range, and damage ends at a document whose first value is readable.

The real runs of that fix found two more defects of a backup, for lost ranges that a deletion or a repair has shortened. One that ended at a document made it omit the rest of the shard. One that started after unused IDs made it repeat until its timeout.
`ShardSnapshot` now starts at the document's prefix, and reports damage from its own start if no document precedes it.

**Tests.** `DamagedDeletionTest` and `BackupFaultTest.backupOmitsOnlyLostRangeThatStartsAndEndsAtDocumentPrefixes`. On real processes, both documents that were deleted after the salvage answer 410 after a restore.

A deletion that precedes the salvage is in [salvage-loses-tombstone](salvage-loses-tombstone.md).
