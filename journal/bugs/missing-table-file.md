# missing-table-file: a sequencer with a missing table file never started

The fix of [damaged-stores-discarded](damaged-stores-discarded.md) caused it, and a model tester found it. The salvage's read of that file gave an I/O error instead of corruption, so every start exited. A missing table now counts as corruption, and its keys are copied from the peers. A first version also matched a table that could not be created, which `RocksDbStoreTest` refused.

**Test.** `StoreSalvageTest.reportsMissingTableFileAsCorruption`, which fails without the fix.
