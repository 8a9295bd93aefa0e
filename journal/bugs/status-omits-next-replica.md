# status-omits-next-replica: `admin status` did not name all sequencers that an unserved shard waited for

**Found by** a model tester, as a lead.

**Cause.** A failover during a move needs a majority of the next replicas, but the line of the unserved shards listed only the current ones.

**Fix.** It also lists each next replica that is down or unverified.

**Test.** `AdminDecisionsTest.namesUnavailableNextReplicaOfUnservedShard`. It was not run on real processes.
