# stale-delegate-position: a delegate's position of a lost entry replaced an acknowledged one

**Found by** a model reader, in a review of the relayed positions, which did not cause it. No release had it.

**Schedule.** It needs one rollback and two delegates.

1. After a snapshot of the owner, an entry reaches the in-sync follower, and its position only the second delegate. It is not committed.
2. The owner resumes while those two are down. It closes the delegation by the first delegate's fence, which shows nothing.
3. In the same epoch it delegates to the second one, and commits another entry at that index. The delegate accepts the request, but keeps the position that it has.
4. A takeover without the owner rejects the log that contradicts that position, and adopts the follower's. With more lost entries than new ones, it waits forever instead.

**Cause.** Closing checks only the delegate that answers first. The Spin model had one delegate for all of a delegation, so they could not differ there.

**Fix.** An owner uses a delegate again in its epoch only after that delegate has answered a fence. The answer exposes the rollback, and the fence refuses a delayed relay. A successor with such a delegate can now cost a second write to the coordinators.
A fence after the new delegation's write would be too late, because a takeover then reads that delegate. Storing the delegation's number with each position would also work, but changes two formats.

**Test.** `DelegationTest.delegateWithPositionOfLostEntryWitnessesNoFork`. Without the fix, one of its four cases loses the entry, and two never settle. The Spin instance `no-reuse-fence` has two delegates, and finds this schedule; `two-delegates` holds with the fix.
