# grouped-number-unmarked: changes to different groups of `1 000 000 000` merged unmarked

**Found by** a model tester on real processes, and also in release 0.3.0. One user changed the first group and another the last, over HTTP, online or offline. The result, `2 000 000 500`, had no mark and could be frozen. So could dates such as `2027-03-15`, and numbers in ideographs.

**Cause.** A word joins digits only across a period, a comma or an apostrophe, so an unchanged group separated the two changes into two passages.

**Fix.** `DigitGroups` recognizes the groups of one value. They separate no passage if either change is in that value, and they count as one number for simultaneous edits. Redlines and the SDK keep their words.

**Cost.** A list of three-digit numbers with only spaces between them is taken for one number. For an overtaken edit, the owner's search for the end of a word continues across such separators, up to the same 32 characters.

**Tests.** `GroupedNumberTest` and `TimelyWordTest.marksChangesToDifferentGroupsOfOneNumber` fail without the fix. The tester's script now has a mark in all 168 cases, which include those of [attached-sign-unmarked](attached-sign-unmarked.md).
