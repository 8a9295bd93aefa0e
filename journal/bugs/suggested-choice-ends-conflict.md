# A suggested choice ended its conflict, also after its rejection

A model tester found it in 0.5.0 (sdk-9): an editor sent `conflictId` with `"suggest": true`, and a freeze later sealed the merged number.

**Cause.** The owner ignores a choice only for the role `suggester`, and the gateway passed it on for any suggestion.

**Fix.** `EditBody` omits the `conflictId` of a suggestion.

**Tests.** `SuggestionRoutesTest`, and the scenario sdk-9.
