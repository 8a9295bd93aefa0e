# bad-block-hides-earlier-documents: one bad block on every replica hid intact documents from a backup and a salvage

**Found by** a model tester, on real processes. With the first block of a table file damaged on each replica, the cluster served 61 of 62 documents, and the backup held 21. It named the omitted range and exited with 1.
With a different block on each replica, all 52 documents were served, and 21 answered 500 after the three salvages. The old stores were kept. A block in the middle of a sparse file does the same. In 0.3.0 the whole shard was unserved.

**Cause.** A seek reads the next block of every table file of level 0. All scans of the keys before a bad one therefore fail, and `DamageLocator` takes those keys for lost. Point reads skip such a file, so the documents are served.

**Failed attempt.** Scanning up to the highest end key with which the seek succeeds, found by bisection. RocksDB reads that block whatever the upper bound, even for a range of one key. The test and the tester's script still failed, and the change was not kept.

**Open.** A fix has to list the keys from each table file on its own, as `TombstoneFinder` does, confirm them by point reads, and bound the lost range by the bad block's own keys. A backup and a repair need the same from an open store. That was not tried.

**Test.** `StoreSalvageTest.keepsKeysBeforeTableFileWithBadFirstBlock` is expected to fail.
