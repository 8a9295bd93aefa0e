# api-10: a redline hid a deleted word, or credited a bystander

A model tester found it on `672cf1ba`, with real processes. Bob deleted `not`, and Alice added a clause above that began alike. The redline had no deletion. In a second case, a move was credited to a user who had changed one number.

**Cause.** Untouched runs of under 24 characters did not align the versions, and untouched text within a hunk went to the nearest edit.

**Fix.** Every untouched word is an anchor. Spaces and punctuation alone are none, because a line can come back on the other side of its newline. `ChangeAuthors` credits the rest of a changed word to an edit of that word. Text that is retyped on the other side of an untouched word now shows as changed.

**Tests.** `RedlineAuthorsTest.marksNoUntouchedWordAndCreditsOnlyEditorsOfEachWord`, on a vocabulary of six words, and `showsDeletedWordBelowSimilarNewClause`. Both fail without the fix. [Cost](guards-9.md#cost).
