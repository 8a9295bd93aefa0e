# a header's tracked deletions and hidden text left in the clean copy and the frozen export

A model tester found it on `3758fb5e` (word-6). The template kept a header's XML unchanged, and every export wrote it back.

**Fix.** `HeaderRevisions` accepts tracked changes, and removes hidden runs and the links and images that only they used. An import applies it and reports `tracked_changes` or `hidden_text`. An export applies it again, for the templates that 0.5.0 stored. Those still have the text for a reader who inflates the attribute.

**Test.** `DeletedTextTest`, and `word-6` in the `regressions` suite, which was an expected failure before the fix.
