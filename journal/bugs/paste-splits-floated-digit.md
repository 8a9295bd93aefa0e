# paste-splits-floated-digit: a floated first digit was pasted as `3 0 days`

**Found by** a model tester, on real processes. A regression of `9e169b9f`.

**Cause.** The converter separated every float but a single letter.

**Fix.** Since `574cce58`, a floated digit without a width or a margin is a drop capital. The paste has a notice since `937fcfb3`.

**First attempt.** The first commit also [joined a clause number in the margin](paste-joins-margin-number.md).

**Test.** `paste-sources.test.ts`: "a floated first character" and "are joined with a notice".
