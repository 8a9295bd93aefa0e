# format-lost-with-short-cut: a format was lost, unmarked, if another user cut under 12 characters and pasted them

**Found by** a model, as a limit of the fix of [format-lost-with-its-text](format-lost-with-its-text.md). A struck `not` that another user concurrently cut was live again after the paste.

**Cause.** A mark that awaits a paste matches any insert that contains its text, so short text got none. Nor did any text on an unproven base.

**Fix.** Short text becomes a [cut part](cut-part-pasted-unmarked.md), which only an insert of that text alone matches. It must be an insert of the user who cut it, and for one character that user's next. Hidden text is matched by its length. Within one late edit, the search for a deleted word also finds a short formatted one.

**Tests.** "marks a short cut that a later paste brings back" and its neighbors in the SDK's `lost-formats.test.ts`, on real processes, of which 20 cases fail without the fix, and `HiddenTextPropertyTest.marksALaterPasteOfHiddenFormattedTextByItsLength`.

**Cost.** [A new word can equal such a cut](short-deletion-marks-equal-word.md).
