# An acceptance set a format that no export had shown

A model tester saw it in 0.5.0: a suggester sent `format:ID` for a strikethrough without `strike`.

**Cause.** Exports showed the stored attributes, and an acceptance sets the values of the mark.

**Fix.** Exports read the content through `DisplayedFormats`, which puts each suggested format into effect.

**Rejected.** The owner cannot refuse such a mark: the transformation past a concurrent format produces it, also in an offline client. Accepting only what is in effect would lose the second of two concurrent suggestions.

**Test.** `SuggestionRoutesTest.exportsShowASuggestedFormatThatOnlyItsMarkHas`.
