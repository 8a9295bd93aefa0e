# A suggested format of 30 kB ended the gateway

A model tester found it in 0.5.0 (access-8), with `"suggest": true` on 150,000 runs.

**Cause.** `SuggestionTracker` built one mark of 30 kB for each run before anything checked the size of the result.

**Fix.** The tracker counts the format bytes of its result as it builds it, and refuses at the limit of an edit. It stops when the caller leaves.

**Test.** `SuggestionRoutesTest.refusesASuggestedFormatWhoseMarksExceedTheLimitBeforeItBuildsThemAll`.
