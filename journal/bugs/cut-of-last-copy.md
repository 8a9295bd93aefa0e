# cut-of-last-copy: an empty conflict offered a clause that had been pasted elsewhere

A model tester found this regression after release 0.3.0. **It is open.** Two users move a clause, and one copy is removed. Cutting or deleting the other leaves an empty conflict that offers the clause. After a paste, choosing it repeats the clause.

**Cause.** `Mark.applyChanges` treats every deletion of the last copy as a concurrent choice of its absence. The mark stays open, so it ignores the paste.

**Why it is open.** No fix was attempted. Without that branch, two concurrent choices delete both copies unmarked. A fix has to know whether the deleting user had seen the first choice.

**Test.** `MarkPersistenceTest.offersNoDuplicateAfterTheLastCopyIsCutAndPasted` is expected to fail.
