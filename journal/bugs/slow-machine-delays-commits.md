# slow-machine-delays-commits: one slow machine with a sequencer and the leading coordinator delays every document

The fix of [storage-4](storage-4.md) caused it, and a model tester found it. Both processes ran for 30 ms of every 930. The median was 0.5 s and p99 1.4 s for as long as that lasted, in two runs; `672cf1ba` had a p99 of 18 ms. With only the sequencer slow, it was 62 ms. Nothing was lost.

**Cause.** A commit waits for its last follower, or for the coordinators to store a witness report. A degraded sequencer keeps its replicas, and a ZooKeeper leader that answers within `syncLimit` keeps its role, so both waits end at the slow machine.

**Open.** No fix was tried. The commit rule stays, because it prevents the loss of an acknowledged edit. Moving the replicas off a degraded sequencer, or making a slow leader resign, would end it.
Only real processes show it, because the simulated coordinators have no leader.
