# paste-notice-for-columns: a paste of a page's columns got a false notice about spaces

**Found by** a model tester, on real processes. A regression of `937fcfb3`.

**Cause.** `hasUncertainGap` did not exclude flex items that become lines of their own.

**Fix.** Since `f82f304b`, items that are or contain paragraphs, lists or tables are exempt.

**Test.** `paste-sources.test.ts`: "the columns of a flex layout are pasted without a notice".
