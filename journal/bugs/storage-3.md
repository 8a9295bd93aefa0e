# storage-3: one unreadable sector on the owner blocked a document indefinitely

**Found by** a model tester, on real processes of 0.3.0. Every request answered 500 for 45 s, while `admin status` said `HEALTHY` and two replicas were intact.

**Cause.** Only a checksum mismatch counted as corruption. RocksDB reports a failed read as an I/O error, which the owner only logged. If a compaction met
the sector, the node exited, and would meet it again after each restart.

**Fix.** A failed read of an open table file is corruption too, so the replica leaves service and copies its shard. RocksDB has no status code for it, so
`RocksDbReader` matches the message; a failed open, as for lack of file descriptors, does not count.

After a compaction's read error, the next start [salvages the store](damaged-stores-discarded.md), which loses nothing if the error has passed.

**Tests.** `RocksDbStoreTest.reportsFailedBlockReadAsCorruption` and `readErrorOfCompactionRequiresSalvage`.

**Cost.** A passing read error now costs a shard copy, or a copy of the store at the next start. Not measured.
