# reports-1: a gateway acknowledged edits that production never got

**Found by** a model tester, on real processes of 0.3.0. A test restore ran at the address of a removed sequencer, with production's credentials. During a
stall of 3 s, a production gateway moved to the test cluster, and stayed there.

**Cause.** `ShardRouter` adopted any other cluster while it reached no shard of its own, so that a gateway could follow a restore. The runbook never
needed that: it starts the gateways after the restore.

**Fix.** A process has one `ClusterIdentity`, which is bound once.

- A gateway binds to the cluster that a majority of its answering seeds names. It serves nothing if they are evenly divided.
- A link's messages are held until its shard map has named that cluster. Revocations precede the map, so a foreign list used to be believed too.
- The first frame of every link carries the sender's cluster ID, and a sequencer of another cluster closes the link. That covers request and admin links,
  which resolve a host name again, and the health reports of a foreign gateway. Earlier releases ignore the field.

**Limit.** A gateway stores nothing. If only sequencers of another cluster answer at the addresses in `--sequencers` when it starts, it joins them.

**Tests.** `ClusterIdentityTest`, and `NettyNetworkTest.acceptsPeerUnlessItIsBoundToAnotherCluster`. The former replaces
`FailoverTest.followsRestoredClusterWhoseEpochsAreLower`, which demanded the defect.

**Cost.** A gateway that outlives its cluster needs a restart. One that starts while half of its seeds are silent waits for their connection timeout of 3 s.
