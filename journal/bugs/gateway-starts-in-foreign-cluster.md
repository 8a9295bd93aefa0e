# gateway-starts-in-foreign-cluster: a starting gateway that reaches only another cluster joins it

**Found by** a model, from reading, while fixing [reports-1](reports-1.md). One address in `--sequencers` belongs to another cluster with the same credentials, and the others are unreachable when the gateway starts. It serves that cluster until it is restarted.

**Cause.** A gateway stores nothing, and is not told its cluster's ID. `ShardRouter` does not count seeds that do not answer.

**Fix.** A gateway needs a majority of all its seeds. One that does not answer counts for a cluster that advertises its address.

**Regression.** Two reproduction scripts then failed in their setup: their gateway lists three running and three planned sequencers, as an operator's does before a migration, and never started. Half of the seeds now suffices if at least two answer, all for one cluster, and the others have failed.

**Tests.** `ClusterIdentityTest`: `doesNotServeClusterOfOneSeedOnceTheOtherSeedsAnswer` and `startsWithHalfOfItsSeedsUnlessOnlyOneAnswers`.

**Cost.** A gateway of whose seeds most are unknown to the cluster waits, and logs why.
