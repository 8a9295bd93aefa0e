# bad-block-hides-earlier-documents: one bad block on every replica hid intact documents from a backup and a salvage

**Found by** a model tester, on real processes. With the first block of a table file damaged on each replica, the cluster served 61 of 62 documents, and the backup held 21. It named the omitted range and exited with 1.
With a different block on each replica, all 52 documents were served, and 21 answered 500 after the three salvages. The old stores were kept. A block in the middle of a sparse file does the same. In 0.3.0 the whole shard was unserved.

**Cause.** A seek reads the next block of every table file of level 0. All scans of the keys before a bad one therefore fail, and `DamageLocator` takes those keys for lost. Point reads skip such a file, so the documents are served.

**Failed attempt.** Scanning up to the highest end key with which the seek succeeds, found by bisection. RocksDB reads that block whatever the upper bound, even for a range of one key. The test and the tester's script still failed, and the change was not kept.

**Fix.** If a seek fails in a table file whose keys all follow the start key, `TableFileScan` repeats the scan. It merges the keys of the memtables and of each file, opens a file only at its first key, and takes the values from point reads. Backups, repairs and salvages all read through it.

**Limit.** The key range of the bad block itself stays lost, and in a sparse file that can span documents that are still served. The block may have held a newer value or another key of any of them. Its Bloom filter answers only for a given key, and nothing lists a document's keys.

**Stores of under four files.** While a store has at most three table files, all in level 0, RocksDB's `FilePicker` ignores their key ranges. A false positive of the Bloom filter then read the bad block for 1% of the other keys, and a salvage took those for lost.
A store without a file in another level now gets one when it opens: the empty key, compacted on its own. Repeating the point read by hand was not built, because `SstFileReader` does not show range deletions.
As a side effect, a salvage now keeps the other files' values if a file of such a store is missing.

**Tests.** `StoreSalvageTest.keepsKeysBeforeTableFileWithBadFirstBlock`, `readsKeysOutsideOnlyTableFileDespiteItsBadBlock`, and `scansCurrentAndSnapshotValuesBeforeTableFileWithBadFirstBlock`, which compares with a map.
