# connectors-6: a token of a newly published key got `invalid_token`

A model tester found it on `672cf1ba`, with real processes. Its verification waited for a fetch that had begun before the key was published, and took the result as proof.

**Fix.** Fetches are numbered. Only a successful one that began after the token arrived refuses it; otherwise the answer is a retryable 503. That replaces the flag for a failed fetch.

**Test.** `JwtVerifierTest.doesNotRefuseKeyByFetchThatBeganBeforeItsToken`, which fails without the fix.
