# clause-numbers-at-one-index: two typed clauses got a false mark, and two late clause numbers none

A model tester found both before any release.

| Find | Cause | Fix | Test |
|---|---|---|---|
| Two users typed `4. Late fees` and `5. No set-off` at one index | The check of timely numbers assumed that no further key separates two digits | It compares only a number that the base has and that neither is typing, and no digits before a line's first number | `ProvisionalOriginalTest.marksNoNumbersThatTwoTypistsBeginAtOneIndex` |
| `4. 5. The Buyer` had no mark | Each label counted as a whole sentence | Two inserts that are only labels conflict | `TwoTypistsTest.marksTwoLabelsAtOneIndex` |

**Cost.** The SDK alone watches the excluded numbers. Two typists who each begin a number directly before another within a line still get a mark, because their first keys equal two prefixes of an amount.

[typed-numbers-marked](typed-numbers-marked.md) later removed both costs.
