# known-freeze-latest-races-undo: a freeze of the latest version sealed an undo that reopened a conflict

The docs of release 0.3.0 listed it as a limit, and a model tester reproduced it.

**Cause.** The marks were current through the committed version, but the freeze covered the appended entries too.

**Fix.** That of [record-3](record-3.md).

**Test.** `ConflictTest.refusesAFreezeOfTheLatestVersionThatFollowsAnUncommittedUndo`.

**Failed attempt.** Waiting for a round during which no edit arrives. A model tester showed that with 300 typists and one ended conflict, up to 4 of 4 freezes then answered `overloaded`. `FreezeWait` now holds new edits for the next round; see `ConflictTest.freezesTheLatestVersionOfABusyDocumentWithAnEndedConflict`.

**Cost.** Such a freeze delays the document's edits by a round, and at most by 1 s, also if it then fails.
