# third-user-choice-ends-two-conflicts: a third user's choice also ended another conflict on the same range

**Found by** a model with a random driver of three or four writers, on real processes. The chosen text stayed fused with a word that the other conflict was about.

**Cause.** For a user who is no author, `Mark.isChoice` took any replacement for a choice of every conflict there, so that it confirms no guess. That included users with the history permission.

**Fix.** Their replacement is compared with the wordings. The driver's seed now passes.

**Test.** `HiddenWordingTest.endsOnlyTheConflictWhoseWordingAThirdUserChooses`, which fails without the fix.
