# a suggester's returned draft could date that user's comment in any year

**Found by** a model tester, once and without a script.

**Cause.** An import replaced the name of a suggester's comments, but kept the file's time.

**Fix.** They get the time of the import. A second import recognized a comment by its minute, so the last four digits of its ID now hold the file's minute.

**Test.** `RepeatedRequestTest.suggestersImportedCommentHasTimeOfImportAndIsRecognizedAgain`.
