# api-14: a restore reverted another user's later edit

A model tester found it on `672cf1ba`, with real processes. A clause had once been deleted and brought back by an undo. A restore that should have changed only a fee replaced that clause too, and with it a concurrent deletion or strikethrough of `not`.

**Cause.** The restore inverted the composed edits, and not the difference between the versions.

**Fix.** `RestoringEdit` inverts the `NetDifference`, and within a changed word retains the characters that no edit touched. Hunks that cancel each other are dropped. Unlike a redline, it shifts no hunk to whole lines: a concurrent undo would then delete one newline and the restore another (reasoned, not built).

A restore of over 200,000 components [is refused](restore-past-component-limit.md).

**Test.** `RestoringEditTest.concurrentDeletionOfUnchangedWordSurvives` makes each change by keys, by a paste, or by a deletion and an insertion. It fails without the fix. [Cost](guards-9.md#cost).
