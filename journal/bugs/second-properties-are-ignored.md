# a clause with two elements of properties lost its number

A model tester found it on `3758fb5e` (reports-2-4). The reader took the first `w:pPr`.

**Fix.** Those of a paragraph, and those of a run, are merged, as LibreOffice does.

**Test.** `reports-2-4` in the `regressions` suite, which was an expected failure before the fix.
