# a thread on replaced text was no longer hidden once the replacement was moved

**Found by** a model tester (check-leaks-2). An undo at the end of the replacement did the same.

**Cause.** Any returned character of the range ended the versions that lack the thread's text, also one of the replacement.

**Fix.** Only a character that was deleted by the first of those versions ends them.

**Test.** `AnchorTrackerTest.staysAbsentUntilItsOwnTextReturns`.
