# one request that waited 60 s failed other users' requests to that owner

**Found by** a model tester, by reading. `RequestTimeoutTest` confirmed it.

**Cause.** The timeout closed the gateway's whole request link, and every request older than 10 s then failed.

**Fix.** The link is closed only if it has delivered nothing since that request started.

**Test.** `RequestTimeoutTest`.
