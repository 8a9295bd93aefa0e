# a changed amount in a returned footer was not reported

A model tester found it on `3758fb5e` (word-10). The comparison kept only letters, so that page numbers would not count.

**Fix.** It keeps everything but spaces, and only within a field just the letters.

**Test.** `word-10` in the `regressions` suite, which was an expected failure before the fix.
