# operator-5: A restarted sequencer passed `/readyz` before it had caught up, so the next restart stopped editing for 5 to 14 s

**Found by** a model tester, on real processes of 0.3.0, after 790 MB were imported while the node was stopped.

**Cause.** Readiness asked only whether the replicas were verified. After a clean shutdown they are verified from the start, however far they lag.

**Fix.** After a start, or an owner's order to catch up, a replica lags until an append brings it to the owner's commit index. A node with such a replica is not ready, unless a peer confirms that the shard has no owner. The first attempt asked the node's own lease table instead, and a node that started cut off from the owner was ready for 1.5 s.

**Test.** `ReplicaLagTest.restartedReplicaLagsUntilItHoldsWhatWasCommittedMeanwhile`.

**Cost.** A rolling restart includes each node's catch-up. A follower does one more comparison for each append.
