# damaged-manifest-discards-store: one bad sector in RocksDB's manifest cost a sequencer its whole store

**Found by** reading, as a limit of [the salvage](damaged-stores-discarded.md) (JL3). A model tester of 0.5.0 also showed that a sequencer exited at every start if that sector was unreadable (core-2).

**Cause.** The manifest says which table files are live, and in which order. It had no redundancy, and without it no value can be read.

**Fix.** `ManifestCopy` appends the manifest's new bytes to `COPY-MANIFEST-N` after each sync and requested compaction. Before a store opens, the copy replaces the start of the manifest if more of it has valid checksums. Later records of the manifest are kept. Earlier releases ignore the file.

**Not chosen.** Rebuilding the manifest from the table files: RocksDB's Java API has no repair, and a file that a compaction had not yet deleted would bring deleted values back.

**Cost.** One more fsync of a few hundred bytes for each checkpoint, in the background.

**Limits.** The store is still given up if both files are damaged, or if the damage is in the record of a background compaction since the last checkpoint, which the copy lacks ([why](halt-during-compaction.md)). A bad index block still loses its table file's key range; no fix of that was tried.

**Tests.** `ManifestCopyTest`. Three tests that remove or tear the manifest now do the same to its copy.
