# dismissal-repeats-choice: a wording that two users choose appears twice if a third dismisses the conflict

**Found by** a model tester on real processes, as a regression of `2c95e6a2` ([api-22](api-22.md)). Two users chose `300` for the conflict `300500` from one version, the second over HTTP, and a third had dismissed it. The second got 200 instead of `seq_mismatch`, and the text was `300300`, in 36 of 36 cases. It is marked, so a freeze is refused. Release 0.3.0 repeats the wording even without a dismissal.

**Cause,** from reading the code. `Choices.isChoice` read only the current marks, and a dismissal removes the mark with its wordings.

**Fix.** From feature level 4, the record of a dismissal keeps the versions that had the conflict, its readers and a hash for each wording (`StoredChoices`). The tester's script then passed all 162 cases. Refusing every repeated replacement, as before `2c95e6a2`, would also refuse ordinary edits.

**Cost.** About 40 bytes and the readers' names for each dismissed conflict with wordings. A request that repeats concurrent text scans the document's ended conflicts, within its user's share.

**Tests.** `ConflictTest.savesAWordingOfADismissedConflictOnce` and `refusesARepeatedChoiceOnlyInAVersionThatHadTheDismissedConflict` fail without the fix.
