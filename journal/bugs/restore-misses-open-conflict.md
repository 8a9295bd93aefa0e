# restore-misses-open-conflict: a restore brought back a merge while its mark stayed on a remainder elsewhere

**Found by** a model with a random driver of three or four writers, on real processes. A deletion had left only the conflict's newline, which the restore kept at another index.

**Cause.** Only ended marks searched a restore, and a mark that joined an enclosing one lost the record of its text.

**Fix.** An open mark searches it too, and a joined mark whose passage has changed ends instead of being deleted. The driver's seed now passes.

**Test.** `PartialRestoreTest.marksARestoredMergeWhoseRemainderStaysElsewhere`, which fails without the fix.
