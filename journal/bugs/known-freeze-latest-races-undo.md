# known-freeze-latest-races-undo: a freeze of the latest version sealed an undo that reopened a conflict

The docs of release 0.3.0 listed it as a limit, and a model tester reproduced it.

**Cause.** The marks were current through the committed version, but the freeze covered the appended entries too.

**Fix.** That of [record-3](record-3.md).

**Test.** `ConflictTest.refusesAFreezeOfTheLatestVersionThatFollowsAnUncommittedUndo`.

**Cost.** In a document that has ended marks, and gets an edit during each round for 5 s, the freeze answers `overloaded`.
