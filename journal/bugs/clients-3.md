# clients-3: a large paste was never saved over an HTTP stream at 4 kB/s

A model tester found it in release 0.3.0. The SDK changed gateways every 12 s.

**Cause.** Two parts shared a request, and the gateway confirmed neither before the timeout.

**Fix.** A request holds what the link carried in 2 s during the last large one, and at least one part.

**Test.** `web/client/test/unit/slow-transfers.test.ts`. The tester's paste of 100 kB is saved after 27 s, without a reconnect.
