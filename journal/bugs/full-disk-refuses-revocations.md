# full-disk-refuses-revocations: one full disk made the HTTP revocations of its shards fail

**Found by** a model tester on real processes, as a regression of [revocation-precedes-its-copy](revocation-precedes-its-copy.md). Every repeat got 503 for 45 s, while the cluster was healthy. The revocations were in effect.

**Cause.** The gateway asked only the shard's owner. That could not write its copy, but kept its shards, because its journal is preallocated.

**Fix.** Such a sequencer answers `internal_error`, and the gateway sends the revocation to each other owner of a shard in turn.

**Test.** `RevocationCopyTest.anotherSequencerConfirmsRevocationIfDiskOfOwnerIsFull`, which fails without the fix. On real processes, with a file in place of the owner's directory, 10 of 10 requests succeed, against none before. The tester's full file system was not run again.

**Limit.** If one sequencer owns every shard, as in a cluster of one shard, no other is asked. `admin revoke` asks all.

**Not chosen.** Counting the disk as failing. A directory that is unwritable on every node would then stop all editing.
