# rejection-leaves-remains: a rejection left a line break or a conflict mark

**Found by** a review, and random schedules.

**Cause.** It kept a cell's newline for any other text in the line, and open suggestions disputed the original text.

**Fix.** See [the decision](../suggestion-races.md#rejecting-in-tables).

**Test.** `suggestion-schedules.test.ts`, `unit/suggestions.test.ts` and `SuggestionPropertiesTest`.
