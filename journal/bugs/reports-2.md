# reports-2: one coordinator disk from before a restore overwrote the other two

**Found by** a model tester, on real processes of 0.3.0. After a restart of all nodes, the disk of the earlier cluster had the highest ZooKeeper epoch. It
led, the two current disks copied it, and no sequencer started again.

**Cause.** `ColdStartPolicy` ranked disks by epoch and zxid, which are not comparable between clusters.

**Fix.** A coordinator reports the cluster ID in its database. If the IDs differ, only the members of a cluster with a majority vote, and without one
everybody waits. A coordinator does not join a quorum of another cluster either: it keeps its database and says why it waits. `force-recover` refuses
mixed disks.

**Not chosen:** letting the foreign member copy the leader. If two disks are the wrong ones, that would delete the only current database.

**Limits.** A coordinator of 0.3.0 reports no ID, and is ranked as before. ZooKeeper's own election has no cluster ID, so a coordinator *process* of the
earlier cluster that resumes at a member's address can still vote. Sequencers refuse what it serves ([reports-3](reports-3.md)). That case was not run.

**Tests.** `ForeignClusterTest.diskOfEarlierClusterNeitherLeadsNorIsOverwritten` and `ColdStartPolicyTest.selectsOnlyMembersOfClusterWithMajority`.

**Cost.** The coordinator with the foreign disk stays out until an operator empties its directory.
