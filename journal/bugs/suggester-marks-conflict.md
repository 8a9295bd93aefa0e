# a suggester's `markedRanges` opens a conflict

**Found by** a model tester, once and without a script.

**Cause.** The owner accepts that field from every role, although `PUT /conflicts` needs an editor.

**Fix.** **Open;** none was built. The SDK declares those ranges when it [converts refused edits to suggestions](../sdk-resubmission.md), so removing them would leave real collisions unmarked. An editor can dismiss the conflict.

**Test.** `SuggesterMarkTest`, an expected failure.
