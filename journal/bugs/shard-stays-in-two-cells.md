# shard-stays-in-two-cells: After a cell with a lost sequencer was drained, its shards stayed spread over several cells

**Found by** a model tester, with simulator seed 7132850 on 0.3.0. Nothing was lost.

**Cause.** The lost sequencer was never drained, so its cell remained the home of its shards, and no other cell attracted their replicas.

**Fix.** A sequencer whose replicas are being replaced counts as drained if another in its cell is. With only that change, the seed passes on 0.3.0.

**Test.** `CellPlacementTest.dividesShardsOfDrainedCellWhoseLastActiveNodeIsLost`.

**Cost.** If that sequencer returns, some replicas move back to it.

## Seed 7153585 shows no bug of the product

Two editors were outside their cell 65 s after the faults, with every edit saved. Their preferred gateway had lost two comparisons over 30 s apart, after which the protocol has them return in 60 to 120 s.
The simulator's limit did not allow for that doubling. It now counts each editor's moves away from a connected gateway, one in 30 s, and doubles the 60 s only for an editor that has left one gateway repeatedly. With only that change, the seed passes on 0.3.0.
