# operator-4: After `force-recover --lost-coordinators`, the sequencers deleted the only copies of moved shards

**Found by** a model tester, on real processes of 0.3.0. One coordinator was down while a cell was added, and the other two then lost their disks. After the runbook's steps, 9 of 16 documents were gone.

**Cause.** `ReplicaRemoval` deleted a replica 6 s after the shard's record stopped naming it. The surviving coordinator's record named the former replicas, which had deleted theirs after the move.

**Fix.**

- A replica is deleted only once a quorum of the record's members has answered a pre-vote as intact, and committed through its last position. No message changed, so nodes of 0.3.0 can give that proof.
- Positions prove nothing across a forced recovery, so a replica that precedes one is kept.
- A replica becomes stale when it learns of its removal, not at its deletion. Retired sequencers that were stopped within the 6 s could otherwise form a quorum under the old record, and serve the old log.
- `force-recover` continues a shard from the highest log that any running sequencer reports, member or not ([procedures-1](procedures-1.md)). With `--lost-coordinators` it does so for moved shards without a second command.
- A claim that meets a promise above the record's epoch has proof that the coordinators lost writes. That replica does not support it ([storage-6](storage-6.md)). Before, a replica that was down during its
  removal could complete a quorum with a lagging one.

**A first attempt failed.** It looked only at shards that stayed unserved. A second model tester stopped two sequencers before their removal, so that they never learned of it: they served the old log at once, and balancing overwrote the newest.
The recovery now suspends every record, and the command releases or redirects each one after it has seen the logs. That mark also lets an interrupted command continue.

**Rejected, not built.** Letting non-members claim a shard by themselves: no disk stores its replica set, so they cannot know what a quorum is. Asking the sequencers over their admin links: the rolled-back
coordinators have no address for a sequencer that was added later, but its statuses still arrive.

**Tests.** `MetadataRollbackTest`, `ShardRecoveryPlannerTest`.

**Cost.** A deletion needs one more round trip. A replica that precedes a forced recovery keeps its disk space, and the text of documents that are deleted later, until the node receives that shard again or its disk is replaced.
`--lost-coordinators` observes the sequencers for 12 to 24 s, and no document is served meanwhile.
