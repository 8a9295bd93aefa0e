# probe-backlog-doubles-probation: after a partition, a healthy sequencer reported itself degraded for minutes

**Found by** the simulator, with seed 141013338 on commit 6876431a: "Waited 60 s for the repair of the cluster". Nothing was lost, and every shard was served with three healthy replicas.

**Cause.** A sequencer was isolated for 7.7 s. Its links survived, so it then read each gateway's backlog of probes, whose reports named first another sequencer of its cell and then itself. A cell of three has one eviction, so its verdict alternated, and it evicted itself six times in 280 ms.
Each eviction doubled the probation, from 5 s to 160 s. Its peers had evicted it once. Placement gives nothing to a node that any sequencer reports as degraded, so one replica of a shard stayed outside its home cell. Release 0.4.0 has the same doubling rule, and gateways use the same class.

**Fix.** `DegradedNodes` doubles a probation only if the previous one has ended. With only that change, the seed's trace is the same until the probation ends at 21.1 s, and the seed passes.

**Test.** `DegradedNodesTest.displacementDuringProbationDoesNotDoubleIt`, which measures 160 s without the fix. `doublesProbationOfDisplacedNodeThatIsEvictedAfterItsEnd` covers the doubling that remains.

**Cost.** A node that is displaced or restarted, and is slow again before its probation would have ended, keeps the length of that probation.

**Not changed.** A node still acts on the outdated reports of a backlog, which can cost one probation. Probes carry no time, so discarding them needs a change of the wire format.

**Wrong guess.** The trace shows placement starting and cancelling the same move in alternate rounds, which looked like a bug of the planner. The simulator's `recoveryPeriod` of 1 s is shorter than the 2 s between statuses, so a degraded node counts as stable in every second round. The default is 10 s.
