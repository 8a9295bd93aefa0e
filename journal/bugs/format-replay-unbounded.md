# format-replay-unbounded: small format edits made a document's replay take seconds

A model found it by reading, as a remainder of [guards-6](guards-6.md). One format over 100,000 runs took 7.4 ms, and about 345 of them fit between two snapshots. That is 2.5 s for a load, or for the thread that applies a shard's log when it builds the next snapshot. It was not shown on a cluster.

**Cause.** A replica weighed a format by its length, because it does not have the content. A conflict check did not charge the replay of its base at all.

**Fix.** From feature level 4 the owner logs `FormatCost` before such an entry, and replicas add it to the weight. By calculation, about 25 of those formats now fit between two snapshots. A check charges each entry that it replays, with the runs that it rewrites.

**Rejected.** A higher weight for every format would also multiply the snapshots of plain documents. The true cost as the weight would retain a snapshot for every 27 such edits.

**Cost.** Such a history retains about 14 times as many snapshots.

**Tests.** `FormatCostTest`, whose row for level 3 shows the old behaviour, and `OriginalCheckerTest.chargesTheRunsThatTheReplayOfItsBaseRewrites`.
