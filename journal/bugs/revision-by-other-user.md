# revision-by-other-user: a revised clause that another user pasted lost its mark

A model tester found this regression after release 0.3.0. **It is open.** One user deletes a clause with a conflict, and another pastes it with one word changed. A freeze then succeeds.

**Cause.** `PassageSearch` and `RestoredText.mayRevise` accept a partial match only from the user who cut the passage.

**Why it is open.** No fix was attempted. That condition keeps a user without the history permission from guessing deleted text one character at a time. A fix has to know whether the pasting user may read that text.

**Test.** `MarkPersistenceTest.followsARevisionThatAnotherUserPastes` is expected to fail.
