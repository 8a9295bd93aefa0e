# A new or reloaded owner marked other text than its predecessor

**Found by** the simulator and `ConflictPropertyTest`, and explained by a review of 0.5.0 (JW5). Ranges, IDs and wordings could change at a failover.

**Cause.** The running detector depended on its rounds, its cached versions and its earlier listings, which no checkpoint has.

**Fix.** [Its state is a function of the logged start of a segment and the later entries](../detector-segments.md).

**Tests.** `SegmentTest.givesEqualResultsAfterRandomRoundsReleasesFailoversAndMarkEdits`, and `ConflictBudgetTest.listsEqualIdsRangesAndWordingsBeforeAndAfterEachFailover`. The simulator gives its sequencers budgets from 0 to 256 KiB, so that they discard detectors, and `ConflictCheck` compares each logged checkpoint with the bytes that a new owner would have logged.
