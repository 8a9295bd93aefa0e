# Two users' HTTP suggestions shared an ID, and one lost a deletion

A model tester found it in 0.5.0 (sdk-8), with two users who sent the same `clientId` and `clientSeq`.

**Cause.** The ID did not depend on the user, and the key `del:ID` has no author. A returned draft's ID had the same defect.

**Fix.** `SuggestionRoutes.deriveSuggestionId` hashes the user too.

**Tests.** `SuggestionRoutesTest`, and the scenario sdk-8.
