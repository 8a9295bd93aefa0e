# an export hid text that was typed into a row of an exact height

A model tester found it on `3758fb5e` (word-9). The export wrote the row's properties back unchanged.

**Fix.** An exact height is exported as the least height. Measuring whether the text has grown would need the fonts.

**Test.** `word-9` in the `regressions` suite, which was an expected failure before the fix.
