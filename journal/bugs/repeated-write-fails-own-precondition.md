# a saved write's repetition got 412

**Found by** a model tester on real processes (check-answers-3). `If-None-Match` named the version that the write then created.

**Cause.** Only a match was logged under the `Idempotency-Key`. A tag that was not current was assumed to be past.

**Fix.** A keyed read logs that the version does not exist yet, and that finding holds for all attempts.

**Cost.** With a key, one more request to the owner for each tag, and a commit for a future one. Not timed.

**Test.** `PreconditionTest.repeatedWritePassesConditionThatNamesItsOwnVersion`.
