# format-confirms-deleted-link: an editor without the history permission confirmed a guess at a deleted link

**Found by** a model tester on real processes, in the fix of [format-lost-with-its-text](format-lost-with-its-text.md). The editor formatted replaced text of an unproven base with a guessed link. Only a wrong guess got a mark.

**Cause.** `FormatComparison.changesFormat` compared the format with that of the unmasked base.

**Fix.** On an unproven base, every format counts as a change. The tester's script now gets one answer for all guesses.

**Test.** `HiddenTextPropertyTest.marksAReplacedFormatWhateverTheDeletedFormatWas`, which fails without the fix.

**Cost.** On such a base, a format that changes nothing can cause a mark.
