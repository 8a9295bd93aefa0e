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

**Tests.** `ShardRecoveryPlannerTest.waitsForLogsThatLeaseOfTakeoverOmits` and `waitsForOmittedLogUnlessItsNodeIsLost`, and `VersionReuseTest.replicasReportPendingShardUntilTakeoverOfLostRecordTimesOut`. It was not reproduced on real processes.
