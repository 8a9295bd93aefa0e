# a returned draft with a sorted table lost its tracked changes

A model tester found it on `3758fb5e` (limits-6). Past its budget, the search returned no match at all, so the whole contract was one untracked replacement.

**Fix.** That of [the annex](returned-annex-takes-minutes.md): the common ends and the rarest tokens still match. Values can still move between cells of the sorted rows, which is word-1.

**Test.** `TokenDiffTest`, and `limits-6` in the `regressions` suite, which was an expected failure before the fix.
