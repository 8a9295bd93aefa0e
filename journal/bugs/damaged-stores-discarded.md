# damaged-stores-discarded: one flipped bit on each sequencer emptied every store

**Found by** a model tester, on real processes of 0.3.0. The three bits were in three different shards. All sequencers exited in the same second and
restarted with empty stores. After `force-recover`, 60 of 60 documents answered 404 in a `HEALTHY` cluster.

**Cause.** RocksDB refuses all writes once a compaction meets a bad block, and the next start moved the whole store aside. Replicas receive the same writes
and compact together, which makes independent damage simultaneous.

**Fix.** The next start runs `StoreSalvage`, which copies every readable value into a new store. Where a scan fails, it finds the end of the damage by
bisecting the key space. The new store keeps these `LostRanges`, and a read that depends on one reports corruption, as the bad block did. It never
answers "absent" or with an older value. A replica with a lost range is copied from a peer, and the deletion that starts the copy clears the range.
`force-recover` no longer continues from an empty replica either.

**Not chosen.**

- Dropping the damaged table file, as RocksDB's repair does: that uncovers older values without a sign.
- Dropping each affected shard: with a bad block on each of its replicas, none would be left.

**Limits.** A store whose manifest was damaged was still given up, until it got [a copy](damaged-manifest-discards-store.md). A bad index block loses its file's whole key range, which for a newly flushed file is every
shard. The node still exits, and sequencers that do so together stop editing until two of them are back.

**Tests.** `StoreSalvageTest`, `SequencerDiskTest.keepsReadableValuesOfDamagedStoreAlsoAfterInterruptedRepair` and
`DamagedReplicasTest.replicaWithLostKeysIsRepairedWithoutAnyRead`.

The tester's script kept 60 of 60 documents in three runs, but at most two sequencers exited together in them. In a fourth, all three were killed and
given the damage marker at once: every document was readable 25 s later, and `admin verify` passed.

**Cost.** That start reads and writes the whole store.
