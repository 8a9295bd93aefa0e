# A restore into more shards ran out of memory

**Found** by a tester of the archive, on 0.5.0 (archive-8): 180 MB from 4 shards into 250, with `-Xmx128m`.

**Cause.** Each thread kept a batch of up to 1 MiB for every target shard.

**Fix.** Batches are by owner, and a thread keeps at most 4 MiB in all. A limit alone would have sent about one document per request.

**Test.** `BackupTest.restoresTwiceTheHeapIntoManyMoreShards`, after the tester's scenario.
