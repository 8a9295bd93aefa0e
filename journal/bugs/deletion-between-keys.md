# deletion-between-keys: a freeze did not wait for the mark of a clause deleted between two keystrokes

A model tester found it; release 0.3.0 never marks this case. One user types `3`, another deletes the clause, and the first types `00`. An immediate freeze seals `00This Agreement`. Six seconds later it is refused.

**Cause.** Only an overtaken edit started the wait, and these edits have current bases.

**Fix.** See [handover-ends-freeze-wait](handover-ends-freeze-wait.md).

**Test.** `ProvisionalOriginalTest.delaysAFreezeAfterADeletionBetweenTwoKeystrokes`, which was an expected failure.
