# clients-14: a slow export neither finished nor failed

A model tester found it in release 0.3.0. It needed 180 s, and the gateway ends a response after 120 s.

**Cause.** The SDK started again, and added the time of each discarded attempt to its deadline.

**Fix.** Each 3 kB of a body or a response extend the gateway's deadline by 1 s, to at most 120 s ahead. An expired token's body extends nothing, so it cannot write much later. In the SDK, failed attempts extend the timeout by at most 120 s together.

**First attempt.** The SDK only failed at the gateway's limit, so the export still could not finish.

**Tests.** `SlowTransferTest` and `web/client/test/unit/slow-transfers.test.ts`.
