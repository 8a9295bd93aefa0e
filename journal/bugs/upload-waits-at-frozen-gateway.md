# upload-waits-at-frozen-gateway: behind a load balancer, a large write waited for minutes

The fix of [clients-5](clients-5.md) left it open. A model tester also noted that the SDK does not retry after `token_expired`.

**Causes.** If two attempts in a row reached a frozen gateway, a healthy one answered the probes, so the second counted as a slow upload. A slow upload also used up `timeoutMillis`, so any failure after it was final.
A proxy that buffers the request, as nginx does, delivers its token only at the end.

**Fix.** The SDK keeps the attempt, and sends hedged requests beside it at doubling intervals, with the same `Idempotency-Key`. The first definite answer ends the call. The timeout restarts once, after a failed slow upload or an expired token.

**Rejected, without a trial.** Upload progress from a streamed body shows only what buffers have taken, and Firefox cannot stream one.

**Test.** Five cases in `web/client/test/unit/slow-transfers.test.ts`, which fail without the fix.
On real processes, a creation of 400 kB that reached a paused gateway twice ended after 26 s, and one whose token expired in a buffering proxy succeeded with the next token.

**Cost.** The hedged requests share the link. Under `tc tbf`, one run each, 2 MB at 1 Mbit/s took 37 s instead of 35, 1 MB at 160 kbit/s 110 s instead of 75, and 300 kB at 32 kbit/s 128 s instead of 116.
