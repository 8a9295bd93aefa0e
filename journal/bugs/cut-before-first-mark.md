# cut-before-first-mark: an HTTP editor's own cut and paste lost a document's first mark

A model tester found it after release 0.3.0, with an editor that sends no resume token.

**Cause.** [Access](guess-confirms-deleted-conflict.md) is logged only once a document has a mark. The cut preceded that, so its user seemed to have arrived with the paste.

**Fix.** The user whose entry deleted a text may read it. Each open period stores that user.

**Test.** `MarkPersistenceTest.reopensForAUserWhoseDeletionPrecedesItsLoggedAccess` fails without the fix.
