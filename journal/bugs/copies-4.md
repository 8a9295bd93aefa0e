# copies-4: after a clock step, a gateway fetched no token keys

A model tester found it on `672cf1ba`, with real processes. New keys were refused, and a removed one stayed valid.

**Cause.** Nimbus's outermost key source passes the wall clock to its cache, rate limiter and outage layer.

**Fix.** `ProviderKeys` calls those layers itself, with monotonic time. In their bytecode, only the scheduled refresh, which is off, and the common base class of the caches mention the wall clock.

**Test.** `JwtVerifierTest.expiresRemovedKeyByMonotonicClock`, which fails without the fix.
