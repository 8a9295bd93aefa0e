# unproven-paste-unmarked: a deleted conflict that a user without proven access pasted back had no mark

It was a regression of [guess-confirms-deleted-conflict](guess-confirms-deleted-conflict.md). On real processes, a freeze sealed the merged text.

**Cause.** That user's insert was compared with nothing, because a mark would confirm a guess.

**Fix.** An insert that has the length of the deletion gets a mark of its own, whatever its characters are (`PasteSearch.findByLength`).

**Three promises cannot all hold.** A right and a wrong guess of one length must get one answer. So either merged text returns unmarked, or unrelated text of that length is marked. The safer promise stays. A revision of another length could be marked only by marking every paste of that user, and counts as its own text.

**Test.** `PastedPartTest.marksAnUnprovenPasteOfTheDeletedLengthWhateverItsText` fails without the fix. `MarkReturnPropertyTest.answersALaterUserAlikeWhateverTheDeletedTextWas` still passes.

**Cost.** See [length-marks-every-paste](length-marks-every-paste.md).
