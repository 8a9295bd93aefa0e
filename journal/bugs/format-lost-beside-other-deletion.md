# format-lost-beside-other-deletion: a cut word lost its strikethrough unmarked if the word before it was deleted too

**Found by** a model tester on real processes, in the fix of [format-lost-with-short-cut](format-lost-with-short-cut.md). One user struck `solely`, a second deleted `hereby `, and a third cut `solely ` and pasted it later.

**Cause.** The check saw both deletions as one, and awaited its paste from the first user who had deleted there.

**Fix.** `EntryDeletion` finds the entry that deleted the first formatted character, and its text is awaited from its user.

**Test.** `AwaitedPasteTest.marksAFormattedWordThatWasCutNextToAnotherDeletion`, which fails without the fix.

**Cost.** Such a check replays its entries once more.
