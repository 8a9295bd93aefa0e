# salvage-skips-readable-documents: four bad blocks cost 17 documents

**Found by** a model, on real processes, while it reproduced [backup-omits-tombstone](backup-omits-tombstone.md). Every replica had the same four bad blocks, in 8 of 30 documents. The salvage also gave up the 9 documents between them.

**Cause.** `DamageLocator` bisects for the end of the damage. A probe that met a later bad block counted as part of the first.

**First attempt.** Smaller steps before the bisection still lost the documents between three of the four blocks. A model tester found that too.

**Fix.** RocksDB's error names the file and offset of its block, so the bisection now finds the end of one block at a time. The same run gives four separate ranges.

**Test.** `StoreSalvageTest.keepsKeysBetweenBadBlocks`.

**Limit.** After [64 adjacent bad blocks](adjacent-bad-blocks-hide-documents.md), the rest is located as before, which bounds the number of failing reads.
