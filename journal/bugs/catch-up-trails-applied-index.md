# catch-up-trails-applied-index: a new replica never caught up with an owner that had an apply backlog

**Found by** the simulator, in seed 20305902: "Waited 60 s for the repair of the cluster". A move was still unfinished after 250 simulated seconds. The shard kept its three old replicas, and nothing was lost.

**Cause.** A catch-up ended at the owner's applied index, and the owner replicates only to a follower whose log connects to its memory.
An owner with a backlog applies continuously, so that index had advanced by the next probe, which started another catch-up.

**Fix.** `EntryFetch` also continues through the lowest commit index that the source has reported. The fetch of a takeover is unchanged.

**Test.** `ReplicaLagTest.catchUpPassesAppliedIndexOfOwnerWithApplyBacklog`; without the fix, the lag is 1,165 entries.
The fix changes the seed's earlier events, so its passing shows little. With the fix enabled only for the last catch-up, the move ends 5.5 s after the copy, within the limit.
Seed 20363630 failed with the same pattern, and passes now, as do seeds 0 to 1999. It was not run on real processes.

**Cost.** A catch-up fetches the backlog at one page per round trip, where the owner could have streamed it. That was not measured.
Seed 9508455 passed before, and then failed by [apply-backlog-of-small-batches](apply-backlog-of-small-batches.md).

**Wrong guess.** The growth of pages in [catch-up-hardly-gains](catch-up-hardly-gains.md). The seed passes without it, but with other events.
