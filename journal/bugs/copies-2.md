# copies-2: A sequencer that became slow during rebalancing blocked the drain and the repair of others

**Found by** a model tester, on real processes of 0.3.0: `admin drain` failed at its timeout of 120 s.

**Cause.** An owner never admits a degraded learner, and placement never cancelled its move. A shard with a move in progress gets no other.

**Fix and cost.** See [copies-1](copies-1.md).

**Test.** `StalledMoveTest.destinationThatBecomesDegradedBlocksNoDrain`.
