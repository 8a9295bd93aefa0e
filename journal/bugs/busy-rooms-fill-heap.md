# Busy rooms filled the heaps of a healthy cluster

**Found by** a cluster run, and by a tester model on 0.5.0 (limits-2, JH1). At the documented load, all heaps filled within minutes, and the nodes stalled, evicted each other and exited. No test covered the detector's memory (JX6).

**Cause.** Each window grew by 64 MiB before it was replaced, and the node's budget only shortened an idle timeout. Queued entries and cached versions were not counted. A Backspace or a key of a surrogate pair beside a mark replayed up to 20,000 entries.

**Fix.** [Segments, and one enforced budget](../detector-segments.md). A surrogate pair is one key.

**Tests.** `ConflictBudgetTest` runs eight rooms in a JVM of 112 MiB, where 0.5.0 ends with `OutOfMemoryError`, and counts the bytes and the entries read with and without a tight budget. `SegmentTest.replaysNothingForTheBackspaceAndTheKeyOfADisputedSurrogatePair`.
