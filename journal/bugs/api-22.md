# api-22: a wording that two users chose appeared twice

A model tester found it in release 0.3.0. **It is open.** If the later choice comes over HTTP, the text is `300300`. A restore that an undo of the same deletion overtakes doubles its text too. Both results are marked, so a freeze fails.

**Cause.** Only the SDK removes the second copy. To the owner, a choice is an ordinary edit.

**Why it is open.** No fix was attempted. The owner would have to drop the insert while it transforms the edit, and both the verification of originals and the comparison of resent edits rely on a transformation that keeps every insert.

**Test.** `ConflictTest.savesAWordingThatTwoRequestsChooseOnce` is expected to fail.
