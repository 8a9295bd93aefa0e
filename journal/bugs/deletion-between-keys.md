# deletion-between-keys: a freeze did not wait for the mark of a clause deleted between two keystrokes

A model tester found it; release 0.3.0 never marks this case. **It is open.** One user types `3`, another deletes the clause, and the first types `00`. An immediate freeze seals `00This Agreement`. Six seconds later it is refused.

**Cause.** `ProvisionalOriginals.selectOriginals` starts the wait only for an overtaken edit, and these edits have current bases.

**Why it is open.** No fix was attempted. The owner would have to compare each keystroke with other users' recent deletions.

**Test.** `ProvisionalOriginalTest.delaysAFreezeAfterADeletionBetweenTwoKeystrokes` is expected to fail.
