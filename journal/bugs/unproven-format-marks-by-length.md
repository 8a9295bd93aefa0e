# unproven-format-marks-by-length: one format on an unproven base marked every user's insert of one length

**Found by** a model tester on real processes, in the fix of [format-lost-with-short-cut](format-lost-with-short-cut.md). A script formatted a word of a deleted clause, and an admin moved another clause of that length.

**Cause.** The length of the hidden text applied to all users.

**Fix.** It applies to the user who deleted the text, for an hour. The tester's two cases have no mark now.

**Test.** `HiddenTextPropertyTest.marksALaterPasteOfHiddenFormattedTextByItsLength`, which fails without the fix.
