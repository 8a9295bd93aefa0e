# provisional-original-wrong-indexes: a check marked the wrong words, or failed and marked the whole document

The simulator found it with seed 8114, before any release: a check threw `StringIndexOutOfBoundsException` in each of its 30 attempts.

**Cause.** A provisional original can have edits that are not logged yet. The batch omitted them, but its map to the merged version had been transformed past them.

**Fix.** `BatchReplay` replays such an original again with only its logged edits.

**Test.** `OriginalCheckerTest.ignoresTheUnloggedEditsOfAProvisionalOriginal`. The seed logs the exception without the fix, and not with it.
