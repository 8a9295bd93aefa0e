# restore-misses-replaced-conflict: a restore brought back a merge whose mark a later conflict had replaced

**Found by** a model with a random driver, on real processes. Two users merged `300500`, a third added to it concurrently, and someone chose the third's wording. A restore of the version with `300500` had no mark.

**Cause.** The later mark had wordings and covered the earlier one, which was therefore deleted with the record of its text.

**Fix.** An earlier mark whose passage has changed ends instead, and opens again with its first text. The driver's seed now passes.

**Test.** `PartialRestoreTest.reopensAConflictThatALaterOneHasReplaced`, which fails without the fix.
