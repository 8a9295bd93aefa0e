# operator-6: `admin status` said HEALTHY while two sequencers could not reach each other, and stopping the third stopped all editing

**Found by** a model tester, on real processes of 0.3.0.

**Cause.** A replica counted as healthy on its own report, and readiness noticed a missing link only at the start.

**Fix.** Owners report the followers that do not keep up, and those shards count as under-replicated. A follower is not ready while its peers keep refusing its claim, which shows that they hear an owner and it does not.
Neither test is met in a handover or an ordinary failover.

**Tests.** `ReplicaLagTest`, `AdminDecisionsTest.countsFollowerThatItsOwnerCannotReachAsUnavailable`.

**Cost.** None was seen.
