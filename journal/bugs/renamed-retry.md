# renamed-retry: a retry with another display name in its token counted as a new write

A model tester found it by reading. The key of [record-1](record-1.md) hashed the request to the owner, to which [record-5](record-5.md) added the token's name. A freeze that was refused could then be made by a delayed attempt. It was not shown on real processes.

**Fix.** The key hashes the HTTP request.

**Test.** `RetriedWriteTest.keepsKeyIfRetryHasTokenWithAnotherName`, which fails without the fix.
