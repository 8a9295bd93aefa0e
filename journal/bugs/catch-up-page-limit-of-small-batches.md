# catch-up-page-limit-of-small-batches: with tiny batches, a new replica gained too slowly on its owner

**Found by** the simulator, in seed 41012493, the only failure of 20,000 from 41000000 on: "Waited 60 s for the repair of the cluster". Nothing was lost.

**Cause.** A page of a catch-up had at most eight batches, which was 4 KiB there. The owner appended nearly as much per round trip.

**Fix.** A page can grow to half of `maxShardBacklogBytes`. With the defaults that is the same 8 MiB, so real nodes behave as before.

**Test.** `ReplicaLagTest.catchUpGainsOnOwnerThatAppendsOverEightSmallBatchesPerRoundTrip`, which fails without the fix. The seed passes.
