# api-15: a new clause next to a concurrently moved one gave two false conflicts

A model tester found it in 0.3.0. One wording deleted the new clause, and another joined it to the moved one.

**Cause.** An insert at an end of moved text counted as inside it, and a move skipped the test for separate lines.

**Fix.** `Overlap` excludes an insert that meets the removal at a newline. The source of a move is compared like any other passage.

**Test.** The rows with `Insure it` in `OriginalCheckerTest.offersNoWordingThatRepeatsMovedText`.
