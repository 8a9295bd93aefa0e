# a file was refused for an absent part that nothing used

A model tester found it on `3758fb5e` (reports-2-6). Resolving a relationship threw for an absent target.

**Fix.** A file is refused only once its text uses the absent styles, numbering, comments or notes.

**Test.** `reports-2-6` in the `regressions` suite, which was an expected failure before the fix.
