# cut-during-move-stops-shard: a network cut during a move left shards unserved

**Found by** a model tester, with real processes. While a cell was added and cut off from the old one, 17, 9 and 14 of 256 shards were unserved until the cut ended. Nothing was lost. Release 0.3.0 passes.

**Cause.** The fix of [storage-6](storage-6.md). A takeover cannot fence both majorities, and a claim cannot abort the move without the next replicas' votes.

**Fix.** The owner that started the move aborts it without a pre-vote once its role has ended, unless it has tried to finish the move. Its takeover ends as soon as no joint quorum is reachable.

**Why that is safe.**

1. The votes guard against one case: the coordinators stored the record that finishes the move, and lost it.
2. Only the joint record's owner writes that record, after it has fsynced its promise of the joint epoch.
3. The aborting process found a lower promise when it learned the joint record, so no earlier process of its node wrote it. It knows whether it has tried itself.
4. Its role has ended, and a role begins only with a higher epoch, so it never tries later. The record therefore never exists.
5. Every entry that the joint epoch committed is on a majority of the old replicas, which the next takeover fences.

Step 3 fails if the owner returns to a snapshot. The compare-and-set then still refuses, unless the coordinators have lost the record too, which [no protocol covers](storage-6.md).

**Tests.** `PartitionedMoveTest` starts six kinds of partition at increasing delays through the joint epoch; all six fail without the fix.
`MetadataRollbackTest.formerOwnerDoesNotAbortMoveWhoseFinalRecordMayHaveBeenStored` fails if the owner forgets its attempt.

On real processes, with 256 shards, 400 typists and three cuts while a cell was added:

| Build | Unserved shards | Longest edit |
|---|---|---|
| Before | 8, 2 and 12 | As long as the cut, 15 to 17 s |
| After | 0 | 1.6, 0.8 and 1.5 s |

**Limit.** The abort needs the owner and the coordinators. If one cut separates the owner and most next replicas from the coordinators, a shard in its joint epoch waits, as it would a moment later with its move finished.

## During an upgrade from 0.3.0

An owner of that release has no such abort, and an upgraded replica cannot abort for it. With two of six sequencers on 0.3.0, one of four cuts that separated such an owner from the other current replicas left a shard unserved for the cut's 14 s.

**Fix.** Placement first hands such a shard to an upgraded replica, which then executes the move (`MixedReleasePlans`, removed with the support for servers below feature level 4). In real runs, owners of 0.3.0 began 1 of 151 moves, against 56 of 208, and the longest edit in four cuts took 1.5 s.

**Not chosen.** Postponing all moves would block repairs, and an upgrade that drains the earlier nodes.

**What remained.** An owner of 0.3.0 still executes a move if it gets the shard in the second before, or if every upgraded replica is degraded, for which a repair must not wait.
