# clients-5: a document whose upload took over 12 s could never be created

A model tester found it in release 0.3.0. No option changed that.

**Cause.** The timeout for the response's headers included the upload, whose progress `fetch` does not report.

**Fix.** After one timeout, an attempt counts answers from its gateway's `/healthz` as progress, for as long as its body needs at 3 kB/s.

**Failed attempt.** Giving every later attempt that time without a probe. Another model tester showed that a write of 357 kB then waited 132 s at a silent gateway, and never tried a healthy one.
Behind a load balancer, that needed [another fix](upload-waits-at-frozen-gateway.md).

**Test.** `web/client/test/unit/slow-transfers.test.ts`.

**Cost.** A slow upload loses its first 12 s: 2 MB at 1 Mbit/s took 29 s instead of 16 s.
