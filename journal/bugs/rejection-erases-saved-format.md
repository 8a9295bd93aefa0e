# A rejection or an undo removed another user's saved format, unmarked

**Found by** model testers of release 0.5.0 (sdk-12, features-14), and as the open part of [undo-reverts-equal-change](undo-reverts-equal-change.md) (JW8). Two users set or suggest one format at once. One undoes it, or it is rejected, and the other's is gone.

**Cause.** The transformation drops the second value, and a rejection or an undo writes back the value of its own screen. The detector marked only an override of a format that was on that screen.

**Fix.** `FormatRules` marks a direct and a suggested value of one attribute, a value that an undo or a removal overrides in either order, and an acceptance that another suggestion's rejection reverts or can revert. See [the options](../repair-rule.md#formats).

**Test.** The second test of `erasure-schedules.test.ts`, and both bugs in `web/client/test/regressions/suggestions.test.ts`.
