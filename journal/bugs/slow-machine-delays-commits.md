# slow-machine-delays-commits: one slow machine with a sequencer and the leading coordinator delayed every document

The fix of [storage-4](storage-4.md) caused it, and a model tester found it. Both processes ran for 30 ms of every 930. The median was 0.5 s and p99 1.4 s for as long as that lasted, in two runs; `672cf1ba` had a p99 of 18 ms. With only the sequencer slow, it was 62 ms. Nothing was lost.

**Cause.** A commit waits for its last follower, or for the coordinators to store a witness report. A degraded sequencer keeps its replicas, and a ZooKeeper leader that answers within `syncLimit` keeps its role, so both waits ended at the slow machine.
A slow follower does the same to the owners whose sessions it holds.

**Fix.** The commit rule is unchanged, and a slow coordinator now loses its work like any other role. `MemberMonitor` times each member's report, with the `OutlierDetector` of the other roles. A member that a serving majority finds slow closes and refuses client
connections, and resigns if it leads. It keeps its vote, so a wrong verdict costs one election and no redundancy.

**First attempt.** Only a report that named one slow member counted. A model tester slowed two of five, and the leader among them did not resign. The majority now has to agree on the set.

**Rejected, not built.** A recorded exclusion of the slow replica would spare each commit its write. But no third machine would then know how far the log has come, so the excluded replica could not count in a takeover, nor be readmitted without both others.
A crash of either during the exclusion would stop the shard until that node returned. Moving the replicas away needs a fourth machine.

**Tests.** `MemberMonitorTest`, and `RestartClusterTest.slowLeaderOfCoordinatorsResignsAndStillVotes` on real processes.

**Result and cost.** With the tester's script, from 15 s into the fault: p50 13 ms, p99 62 ms, longest 97 ms (one run, load average 37). Each coordinator sends 8 small requests a second to each member.
