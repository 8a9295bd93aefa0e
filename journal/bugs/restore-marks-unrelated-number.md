# restore-marks-unrelated-number: a restore marked an unrelated number

A model tester found it with real processes, in three of three trials. The restored version preceded a conflict, and the freeze was then refused.

**Cause.** Any restore of a version before the conflict's end was searched for the bare merged text. The property test found a second path: an edit that replaced the chosen word matched that text in any of its other inserts.

**Fix.** A restore is searched so only if its version is in one of the mark's [open periods](moved-choice-loses-mark.md). A chosen word that is deleted alone matches nothing elsewhere.

**Test.** `MarkReturnPropertyTest.leavesAnEqualNumberOfARestoredVersionUnmarked` failed in 231 of 1,000 seeds, and in 170 with only the first change.
