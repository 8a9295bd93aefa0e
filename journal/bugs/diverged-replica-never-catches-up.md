# diverged-replica-never-catches-up: the survivor of a forced recovery refused every catch-up

**Found by** a model, from reading, and shown in the simulated log. It was not run on real processes.

**Cause.** A replica that was [kept as diverged](diverged-replica-erased.md) stayed so until its restart, even after `force-recover` had continued the shard from it. Once it fell behind, it stayed behind.

**Fix.** The state holds only at the commit index at which it arose. That index advances only if an owner's log contains the replica's.

**Test.** `VerificationTest.divergedReplicaCatchesUpAgainAfterForcedRecoveryFromIt`.
