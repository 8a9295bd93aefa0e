# progressing-download-is-hedged: the SDK repeats a download that is making progress

**Found by** a model tester, on real processes.

A regression of `be1f41e1`. After one timeout, 600 kB took 118 s, against 72 s with the SDK of 0.3.0.

**Cause.** A request without a body counted as a slow upload, and hedging went on after the response had started.

**Fix.** Only a request with a body is hedged, and only until its response's headers arrive.

**Test.** `slow-transfers.test.ts`, "does not repeat a $method whose response is arriving". Both cases failed without the fix.
