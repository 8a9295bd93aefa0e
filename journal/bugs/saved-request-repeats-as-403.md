# the repetition of a saved request got 403

**Found by** a model tester on real processes (features-4), without the history permission.

**Cause.** The gateway required the request's version to be current, which the first attempt itself had ended.

**Fix.** That finding is now logged under the Idempotency-Key (`VersionAccess.wasCurrent`). See [the design](../repeated-requests.md).

**Test.** `RepeatedRequestTest.repetitionOfSavedRequestSucceedsAndChangesNothing`, over every write and six changes between the attempts.
