# a cell that was cut off served a revoked user for as long as the cut lasted

**Found by** a model tester on real processes (record-2-4).

**Cause.** A cell commits without the coordinators, and a revocation was confirmed once they and one sequencer had it.

**Fix.** The gateway or `admin revoke` then sends it to the owner of every shard, and fails, naming those that do not confirm.

**Test.** `RevocationFaultTest.revocationIsNotConfirmedWhileOwnerIsOutOfReach`. The command's part was checked only by the tester's script.

**Cost.** While a shard has no reachable owner, a revocation takes effect elsewhere but reports a failure.
