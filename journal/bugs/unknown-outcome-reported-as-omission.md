# an import would have reported comments with an unknown outcome as omitted

**Found by** a model tester, by reading. No owner answers a change of comments with `outcome_unknown` today, so it did not show on real processes.

**Cause.** `DocxComments.storeThreads` took every code that is not retryable for a refusal.

**Fix.** No server error counts as one. The import answers 503, and says that the text is saved.

**Test.** `DocxRoutesTest.reportsNoOmissionOfCommentsWhoseOutcomeIsUnknown`.
