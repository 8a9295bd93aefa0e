# the header of a deleted section left in every export

A model tester found it on `3758fb5e` (word-7). The export wrote every header of the template, whether or not a section named it.

**Fix.** `Headers` selects those that the version's sections display. The same mistake kept a first-page or even-page header that is switched off: five of the 28 public sample files have one. The template now [encrypts](../encrypted-template-entries.md) the headers of all sections but the last.

**Test.** `DeletedTextTest`, and `word-7` in the `regressions` suite, which was an expected failure before the fix.
