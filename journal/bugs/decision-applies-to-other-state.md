# decision-applies-to-other-state: concurrent decisions deleted accepted text, or accepted an unreviewed format, without a mark

**Found by** a review, and random schedules.

**Cause.** Transformation applies a decision to whatever is there, and the detector had no rule for suggestions.

**Fix.** [The detector marks it](../suggestion-races.md).

**Test.** `suggestion-schedules.test.ts`, and the scripted cases in `simulated/suggestions.test.ts`.
