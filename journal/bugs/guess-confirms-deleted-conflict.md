# guess-confirms-deleted-conflict: a paste confirms a complete guess at a deleted conflict's text

A model found it while fixing the marks. After a conflict's passage is deleted, a user who never saw it inserts a guess. The conflict reopens only if the guess is right: the merged text at its former index, or that text with its whole context elsewhere.

**Cause.** An entry does not say what its user may read, so a complete match reopened the conflict for anyone.

**Fix.** In a document with conflicts, a client's first edit logs the earliest version that its user has shown it may read (`LogRecord.ReadAccess`). A mark stores the last version that had each of its texts, and compares an edit only with those that its user may read. Below feature level 4 nothing is logged, and a complete match reopens the conflict.

**Two promises.** "Merged text that returns is marked" gives different answers to a right and a wrong guess, so it cannot hold for such a user together with history confidentiality. That user's insert now counts as its own text.

**Rejected.** Marking every insert of that user at the old index: it would mark ordinary typing there, and cover no paste elsewhere.

**Tests.** `MarkReturnPropertyTest.answersALaterUserAlikeWhateverTheDeletedTextWas` compares two histories that differ in one deleted digit, and failed at its second seed before the fix. So did the two complete guesses in `MarkPersistenceTest`.

**Cost.** In such a document, one more record and stored row whenever a client starts to edit. It was not timed.

[unproven-paste-unmarked](unproven-paste-unmarked.md) later marked such an insert by its length.
