# coordinator-new-address: Replacing a coordinator at a new address, as the runbook says, left the coordinators without a quorum

**Found by** a model tester, on real processes of 0.3.0. The last member of the list was replaced, and the leader was then restarted first.

**Cause.** The replacement won the election, and the member with the old list tried to follow it at the old address. The restarted one waited for their quorum.

**Fix.** A member that has been electing for 2 s compares lists. It adopts a peer's if that differs only in a member that does not answer, and the replacement runs with that list and this cluster's data.

**Rejected, not built.** Restarting the leader last avoids the trigger, but not the leader's crash. Letting the restarted member vote would trust its disk.

**Test.** `CoordinatorRestartTest.memberWithOldListFollowsReplacementAtNewAddress`.

**Cost.** None while there is a quorum.
