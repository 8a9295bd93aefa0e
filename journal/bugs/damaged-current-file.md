# damaged-current-file: a sequencer with a damaged CURRENT file or no manifest never started

**Found by** a model tester.

**Cause.** RocksDB reports a missing manifest as an I/O error, not as corruption. Other damage to `CURRENT` cost the whole store, although every value was intact.
Without `CURRENT`, RocksDB created an empty database in its place.

**Fix.** `ManifestRepair.repairCurrentFile` rewrites the file if the store has exactly one manifest. With none or several, the store counts as damaged:
it is kept in `damaged-<time>`, and the replicas are copied from peers. A manifest is not rebuilt from table files, because obsolete ones would bring deleted values back.

**Tests.** `SequencerDiskTest.keepsValuesIfCurrentFileIsMissingOrDamaged` and `keepsJournalWhenStoreIsMovedAside`. On real processes, nothing was lost with the file
damaged on all three sequencers. One without its manifest was ready after 3 s.
