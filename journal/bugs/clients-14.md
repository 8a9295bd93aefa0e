# clients-14: a slow export neither finished nor failed

A model tester found it in release 0.3.0. It needed 180 s, and the gateway ends a response after 120 s.

**Cause.** The SDK started again, and added the time of each discarded attempt to its deadline.

**Fix.** An attempt that reaches that limit ends the call with an error that names it, and failed attempts extend the deadline by at most 120 s together.

**Test.** `web/client/test/unit/slow-transfers.test.ts`.

**Limit.** Such an export still cannot finish on that link.
