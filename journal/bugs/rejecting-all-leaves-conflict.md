# Rejecting all suggestions left a conflict on a word that nobody had touched

**Found by** a model tester of release 0.5.0 (features-13). A suggested word was rejected over HTTP while another user suggested its deletion.

**Cause.** An HTTP deletion may be a cut, so `disputeFormat` marked the next character for any concurrent format, also for a suggested one on rejected text.

**Fix.** It does not if the format is a suggestion and the deletion has only suggested insertions.

**Test.** features-13 in `web/client/test/regressions/suggestions.test.ts`.
