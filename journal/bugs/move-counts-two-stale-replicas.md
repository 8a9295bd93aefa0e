# move-counts-two-stale-replicas: a moving shard stayed unserved after a power loss and one empty disk

**Open. Found by** the simulator, with seed 151091690 on `7875fd29`, in 1 of 100,000 schedules. The shard waits, and no answer is wrong.

**Cause.** Every node lost power just as a move stored its joint record. The new replica restarted under the earlier record, and became stale, apparently as a non-member. An old replica then lost its disk before the takeover had verified anything.
`ReplicaAnswers.isSufficient` has no verified quorum then, and counts stale disks over both sets together. It finds two, although each set has one, so nobody claims the shard.

**Not fixed.** Counting each set by itself may be enough, but it changes a safety rule that the model omits, and was not tried. By reading, `force-recover --lost-sequencers` with the emptied node continues the shard.

**A second schedule needs no lost disk.** In `scripts/simulate.sh --seed 152019707`, the one failure of 20,000 seeds on `aee94abc`, a move between cells was planned again while two new replicas deleted their copies. Both were stale when the owner wrote the joint record.
All five replicas promised its epoch, but the shard was still unserved when the schedule failed 23 s later. That this has the same cause is a guess from the trace.

**That guess was half of the cause.** An owner normally aborts a move that it cannot take over, but only if the record is the latest joint record that it attempted. In a scripted schedule, its first write timed out, it attempted one for other replicas, and the first took effect late. Nobody then aborts, and the claims count two stale disks. With no second attempt, the same schedule is served. The seed's trace has the same two plans.

**Tests.** Two expected failures in `StaleReplicaMoveTest`, each beside a passing control.
