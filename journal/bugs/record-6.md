# record-6: a reader is stale for over 2 s after a short partition

**Found by** a model tester, on real processes of 0.3.0. After partitions of 3.35 to 3.43 s, an idle reader was current only 2.05 to 2.24 s later.

**Cause.** The partition ends just after a TCP retransmission, and the next is due at about 6.6 s (inferred from the delays). Only the client's silence timeout of 4 + 1.5 s ends the wait.

**Test.** `short-partition.test.ts`, which is expected to fail. It runs the SDK's timers against a fake gateway that announces 4 s, and assumes those retransmission times. Only a real kernel shows them.

**Open.** The retransmission delay doubles, so for some round trip the reader waits half of the silence timeout after the partition. Keeping 2 s needs a timeout under 4 s, which means about 70% more heartbeats for idle documents, or a smaller margin and more needless reconnects (computed, not measured). Neither was tried.
