# an import into a frozen document asked for retries forever

**Found by** a model tester on real processes (features-9).

**Cause.** Every refusal of an import's comments became 503.

**Fix.** If no text was saved, the refusal is the answer. Otherwise the import succeeds, and reports the comments as omitted. A large decision whose later part is refused for good gets `outcome_unknown`.

**Test.** `RepeatedRequestTest`: every write on a frozen document, and `importReportsCommentsPastLimitAsOmitted`. The large decision has no test.
