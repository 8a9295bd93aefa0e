# api-22: a wording that two users chose appeared twice

A model tester found it in release 0.3.0. If the later choice came over HTTP or from a closed tab's storage, the text was `300300`. A restore that an undo of the same deletion overtook doubled its text too. Both results were marked.

**Cause.** Only an open SDK copy removed the second text. To the owner, a choice is an ordinary edit.

**Fix.** The owner transforms a restore, and a single insert or replacement in a document that has had a conflict, a second time with its inserts first (`RepeatedText`). The text between the two results is what others inserted at that index. If it equals the insert, and the request is a restore or replaces a conflict's merged text by one of its wordings (`Choices`), it gets `seq_mismatch`, and its client ID closes so that no delayed attempt applies. A stored record names the ranges that its choices and undos insert, and its recovery deletes its own copy as an open document does.

An insert is a choice only at the index of an empty passage. The user must be able to know the wording, or the refusal would confirm a guess at it. On real processes, an empty passage got its wording twice in 6 of 6 cases before, and in none after.

**Cost.** Those requests are transformed twice when overtaken. Edits of streams are unaffected.

**Failed attempts.** Refusing every such replacement: the conformance test's ordinary edits got `seq_mismatch` (`ConflictTest.mergesEqualReplacementsThatAreNoChoices`). [A repair entry by the owner](repair-entry-changes-text.md). A `conflictId` field on edits, which would have helped no existing caller. Deleting the copy in every recovery: if the closed tab had sent its choice, a user may since have deleted the other copy, and the wording was then lost.

**Tests.** `ConflictTest.savesAWordingThatTwoRequestsChooseOnce`, `savesAWordingOfAnEmptyPassageOnce`, `refusesARestoreOfTextThatAnUndoHasRestored`; the closed tab's choices in the SDK's unit and cluster tests `conflicts.test.ts`.

**A choice in flight.** A tab that closes after sending its choice cannot delete the copy, so the text is doubled and marked until the recovery. If entries have followed, the recovery reads them up to an empty edit of its own, and deletes the copy unless one touches either. The test "saves a wording once whose tab closed after sending it" failed without that, and three cases were repeated on a cluster.

**Still open.** A mark that is stored without its merged text has no known choices, so a repeated choice is saved. `ConflictTest.savesAWordingOfAStoredEmptyMarkOnce` is expected to fail.
