# guess-confirms-deleted-conflict: a paste confirms a complete guess at a deleted conflict's text

**Open.** A model found it while fixing the marks. After a conflict's passage is deleted, a user who never saw it inserts a guess. The conflict reopens only if the guess is right: the merged text at its former index, or that text with its whole context elsewhere.

**Cause.** A complete match reopens a conflict for any user's insert. Only [partial matches](marks-lost-with-their-context.md) are restricted to the user who deleted it.

**Expected to fail.** `MarkPersistenceTest.confirmsNoGuessAtTheDeletedMergedText` and `confirmsNoGuessAtTheWholeDeletedContext`.
