# paste-joins-margin-number: clause `5` and its `30 days` were pasted as `530 days`

**Found by** a model tester, on real processes, after the fix of [paste-splits-floated-digit](paste-splits-floated-digit.md).

**Cause.** The number was floated into the margin by a negative `margin-left`. `hasSpacing` read only positive values, so it counted as a drop capital.

**Fix.** Since `937fcfb3`, a negative margin counts as spacing.

**Test.** `paste-sources.test.ts`: "a clause number in the margin".
