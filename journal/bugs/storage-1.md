# storage-1: a restored document answered 404 after it was frozen

**Found by** a model tester, on real processes of 0.3.0. After a restore, a freeze and the addition of a sequencer, 10 of 32 contracts answered 404
while `admin status` said `HEALTHY`. A `PUT` to such an ID halted the owner.

**Cause.** `DocumentApplier` added a `Restoration` to the write batch, but read the head for the document's next record from the store, which lacked
that batch. It applied the freeze to an absent head and overwrote the restored one with `seq=0`. The code assumed that nothing follows a restoration
until it is applied. That holds only on the owner that appended it: followers, new replicas and journal replays split the log elsewhere.
`admin verify` had the same defect, because it applies the entries that a replica lacks in one batch.

**Fix.** A document's records are applied in steps, and each step reads through a `MutationOverlay` of what the earlier steps wrote. No record is
dropped for preceding a restoration any more.

Two more results depended on the partition, and are fixed too:

- A tombstone had a higher `seq` if the edit that stopped its document was in the batch of the deletion.
- A batch without a part reset the log index of an unfinished upload to 0.

**Not chosen:** ending the batch before such a record. The log, the verifier and each test double would have had to repeat that loop.

**Test.** `BatchPartitionTest` applies random logs with every kind of record to RocksDB in five partitions each. It compares the results with each
other and with a plain-text model, and does the same for the verifier's copy.

**Cost.** Not measured. A batch without a restoration creates no overlay.
