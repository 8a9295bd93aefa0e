# dismissed-part-marks-kept-text: a dismissed conflict returned on the clause that was kept

**Found by** a model tester on real processes, in the fix of [cut-part-pasted-unmarked](cut-part-pasted-unmarked.md). A user deleted one of two revisions, dismissed the conflict, and moved the other. A deleted `Buyer ` marked anyone's later insert of it.

**Cause.** The parts of an ended or dismissed conflict were searched for like those of an open one, and forever. Two samples of the deleted revision also occur in the kept one.

**Fix.** Such a part matches only an insert of about the deleted length, for an hour. After a dismissal, it must be an insert of the user who deleted it. None of the tester's 32 cases has a mark now.

**Later fixes.** A move of just the kept clause had that length too. Requiring all samples still took revisions of over 384 characters for equal if they differed only between those. The cut now stores a hash of its whole text without spaces, which the insert must have. That adds up to 5 bytes to a stored cut, at feature level 4. On real processes, 3 of 3 such moves were marked before, and none after; the paste of the deleted revision still is.

**Tests.** `PastedPartTest.leavesTheKeptRevisionOfADismissedConflictUnmarked`, `leavesAKeptRevisionThatDiffersOnlyBetweenSamplesUnmarked` and `marksAPartOfADismissedConflictOnlyForItsUserAndForAnHour`, which fail without the fix.
