# revision-by-other-user: a revised clause that another user pasted lost its mark

A model tester found this regression after release 0.3.0. One user deletes a clause with a conflict, and another pastes it with one word changed. A freeze then succeeds.

**Cause.** A partial match counted only for the user who cut the passage, because the marks could not tell who else may read it.

**Fix.** It counts for every user whose [logged access](guess-confirms-deleted-conflict.md) includes the version that was cut. The context is compared in overlapping parts: with disjoint ones, one revised word broke two of three in a short clause (3 of 1,000 seeds).

**Tests.** `MarkReturnPropertyTest.followsARevisionThatAnotherReaderPastes` failed in 917 of 1,000 seeds before the fix. `MarkPersistenceTest.followsARevisionThatAnotherUserPastes` is the tester's case.
