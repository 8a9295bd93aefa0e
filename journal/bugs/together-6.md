# together-6: a new link just before the expiry left the page offline

A model tester found it in release 0.3.0. The page said that its valid link had expired. A link that was entered offline was also never retried.

**Cause.** The old connection ended with `token_expired`. The page took that for a refusal of the new token, and ended all retries.

**Fix.** After a token error, the page verifies its current token with a request, and believes only that answer. It repeats the verification of a link that failed for lack of a connection.

**Test.** The two tests "a new link that arrives" in `web/editor/test/cluster/token-renewal.test.ts`.
