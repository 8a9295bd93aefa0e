# A resubmission dropped decisions and formats, and reported them as saved

A model tester saw both once in release 0.5.0. A former editor's rejection of a replacement became a suggested deletion of its new text alone. A format that another user had suggested meanwhile vanished.

**Cause.** `trackEdit` omits what no suggestion can express, and converted the rest of a decision.

**Fix.** `convertToSuggestion` omits the whole decision, and the SDK returns the omitted changes as a rejection with the code `partly_saved`.

**Test.** "returns a former editor's whole decision…" and "returns the part of a format…" in `web/client/test/cluster/simulated/resubmission.test.ts`, and a random test in `test/unit/suggestions.test.ts`.
