# operator-6: `admin status` said HEALTHY while two sequencers could not reach each other, and stopping the third stopped all editing

**Found by** a model tester, on real processes of 0.3.0.

**Cause.** A replica counted as healthy on its own report, and readiness noticed a missing link only at the start.

**Fix.** Owners report the followers that do not keep up, and those shards count as under-replicated. A follower is not ready while its peers keep refusing its claim, which shows that they hear an owner and it does not, or while it reaches no quorum. The first attempt lacked that last rule, which a second model tester found.
No rule applies in a handover or an ordinary failover.

**Tests.** `ReplicaLagTest`, `AdminDecisionsTest.countsFollowerThatItsOwnerCannotReachAsUnavailable`.

**Cost.** A sequencer whose peers are all down is not ready either.
