# apply-backlog-of-small-batches: replicas with slow disks and tiny batches applied their backlog too late

**Found by** the simulator, in seeds 20286381 and 9508455: "Waited 60 s for every replica of document-0". Over 10,000 entries waited for their apply. Nothing was lost.

**Cause.** A replica applies one batch per disk operation, and only `maxShardBacklogBytes` bounds its backlog. That is 16 batches with the defaults, but 16,384 and 32,768 with the batches of those seeds.

**Fix.** A batch has at least a 16th of the backlog, up to a 16th of that limit. With the defaults that is the same 1 MiB, and no option changes them, so real nodes behave as before. Nothing was run on real processes.

**Test.** `ReplicaLagTest.replicaWithSlowDiskAppliesBacklogOfSmallBatchesWithinTenSeconds`, which fails without the fix. Both seeds pass, with other events.

**Not chosen.** Skipping the journal's sync between the batches of a backlog. That changes real nodes, and leaves the time linear in the number of batches.
