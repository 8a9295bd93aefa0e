# all-replicas-corrupt: a shard with a bad block on every replica never resumed

**Found by** two model testers, on real processes of 0.3.0. Each replica had one flipped bit, in three different documents. After `force-recover`, even
intact documents answered 503 again within seconds.

**Cause.** A damaged replica discarded its state at the first chunk of a copy. The source then met its own bad block and did the same. After the forced
recovery, the empty replicas copied from the last one, which took it out of service again.

**Fix.**

- A damaged replica reads the source's whole snapshot once before it discards anything.
- A replica stays in service despite a bad block if it is the only one, or if a forced recovery has left its shard with two. A read for a peer now follows
  that rule too. The rule depends only on the shard's record, so it survives restarts, and it ends once a third replica exists.
- Such a source refuses further copies for a while, and `admin backup` takes each document from a replica that can read it.

**Not done.** Replicas are not merged. The shard stays under-replicated, and a document that its owner cannot read answers 500, until a backup is restored.
A replica that cannot *apply* an entry because of a bad block still leaves service.

**Tests.** `DamagedReplicasTest`, and `BackupFaultTest.backupAndVerificationSurviveBadBlock`.

**Cost.** The repair of a damaged replica transfers a shard of more than one chunk twice. Moves and empty replicas transfer it once.
