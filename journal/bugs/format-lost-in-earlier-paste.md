# format-lost-in-earlier-paste: a cut word loses its strikethrough unmarked if it is pasted before the format arrives

**Found by** a model tester on real processes, in the fix of [format-lost-beside-other-deletion](format-lost-beside-other-deletion.md). One user struck `promptly` offline. Another cut that word, deleted adjacent text in another edit, and pasted the word before the first reconnected. There was no mark in 6 of the script's 60 cases, against 60 in release 0.3.0.

**Cause,** from reading the code. An `EntryDeletion` awaits only pastes after the checked batch. A paste within the batch is compared with the joined deletion.

**Fix.** The mark that awaits the paste starts in the version before the cut, so it follows the rest of the batch like any later entry. All 60 cases are marked.

**Cost.** The marks replay that part of the batch once more (not measured).

**Tests.** `AwaitedPasteTest.marksAFormattedWordThatWasCutNextToAnotherDeletionAndPastedBeforeTheFormat` and three cases of `marksAFormattedWordThatIsPastedWithinTheBatch` fail without the fix.
