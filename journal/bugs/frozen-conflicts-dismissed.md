# an editor could dismiss the conflicts of a frozen document

**Found by** a model tester, once and without a script. A repeated freeze without `ignoreConflicts` then succeeded.

**Cause.** Only a new mark checked the freeze.

**Fix.** A dismissal gets 403 too. `document_frozen` would have made the SDK repeat it forever.

**Test.** `RepeatedRequestTest.frozenDocumentAnswersFinallyAndKeepsItsContentCommentsAndConflicts`.
