# Two users chose one wording inside a suggested clause, and got it twice

**Found by** a model tester of the [repair rule](../repair-rule.md), as check-repairs-4. Release 0.5.0 did not have it. The text was "300300", marked.

**Cause.** A choice that inserts only suggested text counted as a suggestion, which causes no repair.

**Fix.** `Repairs.findChosen` accepts such an edit if it and its rival name the same conflict. Both copies must still be equal in text and attributes.

**Test.** check-repairs-4 in `web/client/test/regressions/repeated-text.test.ts`.
