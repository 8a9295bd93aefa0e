# gateway-starts-in-foreign-cluster: a starting gateway that reaches only another cluster joins it

**Found by** a model, from reading, while fixing [reports-1](reports-1.md). One address in `--sequencers` belongs to another cluster with the same credentials, and the others are unreachable when the gateway starts. It serves that cluster until it is restarted.

**Cause.** A gateway stores nothing, and is not told its cluster's ID. `ShardRouter` does not count seeds that do not answer.

**Test.** `ClusterIdentityTest.doesNotServeClusterOfOneSeedOnceTheOtherSeedsAnswer`, which is expected to fail.

**Open.** Until another seed answers, the gateway sees exactly what it sees when most of its own seeds are down or removed, and then it must start. Stopping once it is outvoted would only shorten the error. A complete fix needs the cluster's ID in the gateway's configuration. Neither was built.
