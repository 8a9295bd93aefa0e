# reports-1: a gateway acknowledged edits that production never got

**Found by** a model tester, on real processes of 0.3.0. A test restore ran at the address of a removed sequencer, with production's credentials. During a
stall of 3 s, a production gateway moved to the test cluster, and stayed there.

**Cause.** `ShardRouter` adopted any other cluster while it reached no shard of its own, so that a gateway could follow a restore. The runbook never
needed that: it starts the gateways after the restore.

**Fix.** A process has one `ClusterIdentity`, which is bound once.

- A gateway binds to the cluster of a majority of all its seeds. A seed that does not answer counts for a cluster whose shard map lists its address.
  The first fix counted only the seeds that answered, so one foreign sequencer decided alone while production's were unreachable. A plain majority
  of answers was not chosen: with the runbook's two seeds, no gateway could start while one is down.
- A link's messages are held until its shard map has named that cluster. Revocations precede the map, so a foreign list used to be believed too.
- The first frame of every link carries the sender's cluster ID, and a sequencer of another cluster closes the link. That covers request and admin links,
  which resolve a host name again, and the health reports of a foreign gateway. Earlier releases ignore the field.

**Limit.** A gateway stores nothing, so `--sequencers` defines its cluster. If most of those addresses are another cluster's, such as the only one, it joins that.

**Tests.** `ClusterIdentityTest`, and `NettyNetworkTest.acceptsPeerUnlessItIsBoundToAnotherCluster`. The former replaces
`FailoverTest.followsRestoredClusterWhoseEpochsAreLower`, which demanded the defect.

**Cost.** A gateway that outlives its cluster needs a restart. One that starts while half of its seeds are silent waits for their connection timeout of 3 s.
If those seeds are spelled differently from their `--advertise`, it waits until most answer, and logs why.
A model tester showed the same wait after one of two seeds had moved to another address. The gateway then sees exactly what it sees if one seed is down and the other is another cluster's,
so it must wait. The runbook now asks for three seeds, and for their correction after a move.

On real processes, with one foreign seed and two paused ones, a creation got 503 after 15 s. Once one of the two resumed, the gateway served production.
