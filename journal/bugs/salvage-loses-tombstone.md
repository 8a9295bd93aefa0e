# salvage-loses-tombstone: a salvage lost the tombstone of a document that had a bad block

**Found by** a model, as the rest of [backup-omits-tombstone](backup-omits-tombstone.md): 4 of 4 deletions on real processes. The ID could be created again after a restore.

**Cause.** The tombstone was intact, in a newer table file. But a scan also reads the older file's bad block, and a point read needs the key, which the salvage did not know.

**Fix.** `TombstoneFinder` reads the unreadable ranges in each table file on its own. It keeps a tombstone if a point read confirms it, and removes that document from the lost range, as a later deletion does.

**Tests.** `StoreSalvageTest.keepsTombstoneThatReplacedValuesOfBadBlock`, which was an expected failure, and `TombstoneSalvageTest`. Both fail without the fix. On real processes, all 4 documents answer 410 after the salvage, a backup and a restore.

**Before the salvage,** a backup's scan failed at the same block, and omitted 1 of those 4 tombstones on real processes. After such a failure, `TombstoneReader` now takes the keys from the pending purges, and reads each tombstone directly.
The same run then keeps all 4, and `TombstoneSalvageTest` fails without it.

**Cost.** A salvage opens each table file once more. That was not measured.

**Limit.** If the tombstone's own block is bad on every replica, no copy of it exists. The document is then unreadable like any other in that block.
