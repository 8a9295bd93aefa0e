# A resubmission dropped a deletion and kept its replacement: "350200"

A model tester found it on real processes before the release (check-sdk-1). Offline, an editor accepted a suggested sentence and replaced `200` in it by `350`, and then became a suggester.

**Cause.** `convertToSuggestion` omitted every deletion of a run with the ID of an omitted decision, including the user's own later deletion. The oracle followed only inserted letters.

**Fix.** It infers the direction of each omitted decision. An acceptance deletes only runs with `del:ID`, and a rejection only runs with `ins`. Other deletions become suggestions.

**Test.** "keeps a former editor's deletion in the text of a suggestion" in `web/client/test/cluster/simulated/resubmission.test.ts`.
