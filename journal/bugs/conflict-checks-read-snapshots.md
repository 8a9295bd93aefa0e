# conflict-checks-read-snapshots: `bench reconnect-storm` counted snapshot reads

**Found by** the benchmark, which allows none: 29 and 23.

**Cause.** Not the storm. A stack trace of each read at a tenth of the scale showed 23 from `BaseVersions.readVersion` with the faults, and 9 without any. A conflict check loads its base version from a stored snapshot, even while the document is active. No resume read one.

**Fix.** An active document keeps four versions of its last 15 s, from which [the worker](../conflict-worker.md) starts.

**The remaining reads.** [One or two](../distant-edits.md#measurements) remained in a run. A trace of five, with 80 documents of five typists, showed one cause: `extendWindow` went 2 to 84 entries past the oldest version in memory, 340 to 430 entries behind the head.
Keeping the loaded version too would bring the count to zero, but would replay more entries than the snapshot's read costs. The check of an offline edit needs a snapshot anyway, so checks now have their own counter, `lattice_sequencer_conflict_snapshot_reads_total`. The benchmark still allows no other read.

**Test.** `ConflictTest.readsNoSnapshotForACheckInAnActiveDocument`. `ReconnectStormTest` counts the reads of two simulated storms of 1,000 clients, with one writer per document, and finds none.
