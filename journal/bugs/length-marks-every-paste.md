# length-marks-every-paste: a user who may not read a deleted conflict got a false mark on every paste of that length

**Found by** a model tester on real processes, in the fix of [unproven-paste-unmarked](unproven-paste-unmarked.md). After ten conflicts were deleted, 30 of 200 lengths of a paste were marked, and 30 again after all were dismissed. So was a move of existing text.

**Cause.** Nothing ended the comparison with the deleted length.

**Fix.** That length passes to the mark of the paste, and its dismissal ends the comparison. An insert that occurs in the first version which its user may read is not marked. The tester's script now counts 30 and then 0, and the move has no mark.

**Rejected.** Marking only the first such paste: an unrelated one would let the merged text return unmarked, before anyone had seen a mark.

**Tests.** `PastedPartTest.marksUnprovenPastesOfTheDeletedLengthUntilADismissal`, `marksOnlyTheFirstUnprovenPasteOfTheDeletedLength` and `leavesAnUnprovenMoveOfReadableTextUnmarked`, which fail without the fix.

**Open, and no fix exists.** A right and a wrong guess must get one answer, so new text of that length is marked until the dismissal, and the merged text is not marked after it. `leavesAnUnrelatedUnprovenPasteOfTheDeletedLengthUnmarked` is expected to fail.
