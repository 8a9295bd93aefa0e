# recovery-misses-leased-logs: `force-recover` continued from an outdated copy while every replica ran

**Found by** the simulator, with seed 151027031 on `7875fd29`. A document went from `seq=63` back to 34.

**Cause.** A sequencer reports its log of a shard only while nobody renews the lease, and the planner took a missing report for an empty replica.
The coordinators lost a claim, whose takeover had fetched entries. It could not confirm its record, and renewed the lease until its timeout of 12 s, which spans both reads of the statuses. So all three replicas reported nothing.
The learner of an abandoned move did not know that claim and reported its partial copy, which was then the highest log. By reading, `--lost-sequencers` had the same hole during any long takeover.

**Fix.** A status lists `pendingShards`: those under the lease of an owner that the node does not know to serve. The planner skips such a shard, unless only lost nodes list it, and the operator repeats the command. The list is empty in a healthy cluster. Sequencers of release 0.4.0 omit it, so they keep the hole.

| Not chosen | Why |
|---|---|
| Waiting for a log from every verified member | After a lost move, the record's members have none, so the shard would wait forever |
| Reporting logs under such a lease too | The command would interrupt an owner that repairs its followers |
| Ending the takeover as soon as its record differs | Any other long takeover hides the logs too |
| Listing every shard under a lease | Each status would always name all of the node's replicas |

**Wrong guess.** The owner first seemed stuck forever. Its timeout was about to expire.

**Tests.** `ShardRecoveryPlannerTest.waitsForLogsThatLeaseOfTakeoverOmits` and `waitsForOmittedLogUnlessItsNodeIsLost`, and `VersionReuseTest.replicasReportPendingShardUntilTakeoverOfLostRecordTimesOut`. That takeover was not reproduced on real processes.

## The remainder: an owner that publishes no status

**Found by** reading (JL1), and then shown on real processes of 0.5.0. The owner was cut off only from the coordinators, so its shard counted as unserved, while its follower omitted its log under the lease. A replaced replica that the owner could not reach reported an old log. With the owner and a stopped member named as lost, the command continued from that log, and two saved edits vanished although the follower had them.

**Fix.** A status lists `leaseOwnerIds`. The command refuses while one of them publishes no status, and says to reconnect or stop it. On the same schedule it refused, and after the owner was killed it kept every edit (one run of each build). Sequencers of 0.5.0 omit the list, so they keep the hole.

**Cost.** Such an owner also delays the recovery of other shards, until it is stopped.

**Test.** `ShardRecoveryPlannerTest.refusesWhileOwnerWithoutStatusRenewsLeases`.
