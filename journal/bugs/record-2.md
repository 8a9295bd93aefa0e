# record-2: one request named a version twice, over a later name

A model tester found it on `672cf1ba`, with real processes. The gateway retransmitted it after a lost link. Its transmissions now share one key; see [connectors-1](connectors-1.md).

**Tests.** `RetriedWriteTest.retransmitsWriteUnderItsFirstKey` and `KeyedRequestTest.delayedNameKeepsLaterName`.
