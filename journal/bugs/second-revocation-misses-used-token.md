# a second revocation missed a token that was in use

**Found by** a model tester on real processes (check-answers-1), with the provider's clock 45 s ahead.

**Cause.** A gateway had [extended](wrong-clock-misses-revoked-token.md) the first revocation into the future. The table counted the second as fulfilled, so no gateway learned of it.

**Fix.** A revocation that is dated in the future neither fulfils nor replaces one that is not. A gateway extends each requested revocation once, also if its list covers it already. No format changes.

**Cost.** An extended revocation takes two entries of its bucket, until a later one covers both. Not timed.

**Test.** `RevocationFaultTest.secondRevocationCoversTokenThatWasUsedAfterFirst` and `repeatedRevocationSparesTokenThatWasUsedAfterFirstAttempt`.
