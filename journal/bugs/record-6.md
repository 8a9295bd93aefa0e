# record-6: a reader is stale for over 2 s after a short partition

**Found by** a model tester, on real processes of 0.3.0. After partitions of 3.35 to 3.43 s, an idle reader was current only 2.05 to 2.24 s later.

**Cause.** The partition ends just after a TCP retransmission, and the next is due at about 6.6 s (inferred from the delays). Only the client's silence timeout of 4 + 1.5 s ends the wait.

**Fix.** The retransmission delay doubles, so at worst a reader waits half of its silence timeout and reconnection. A gateway now announces 1.8 s for an idle document, which makes that timeout 3.3 s. Both clients, also those of 0.3.0,
follow the announced interval. The find's script gave at most 268 ms in six partitions.

**Rejected, by calculation.** A smaller margin causes needless reconnections. A second connection as soon as a heartbeat of 4 s is late costs nothing while idle, but leaves 2.24 s at a round trip of 80 ms. An interval of 2 s leaves 2.01 s at 60 ms.

**Test.** `FanOutTest` checks the announced interval, and the SDK's `short-partition.test.ts` the result of that interval. Only a real kernel shows the retransmissions.

**Cost.** An idle connection gets about 2.3 times as many heartbeats (computed): 6,000 instead of 2,600 a second from a gateway with 10,000 of them.

**Later.** The interval is 4 s again wherever the gateway [can cap the backoff](../gateway-writes.md#heartbeats).
