# The gateway's remaining writes

## Problem

After [gateway-writes](gateway-writes.md), ten gateways took 3.2 cores at a quarter of the peak, against a goal of 2.2. **They now take 3.1, so the goal is missed.** Packets fell by 5%, and the median latency of small documents by over half.

## Count and roofline

| Per keystroke, at 1.1 keys/s outside the hot rooms | Before | After |
|---|---|---|
| Writes with edits | 9.6 | 9.4 |
| Heartbeats; presence by itself; marks and opens | 1.15; 1.1; 0.3 | 1.15; 0.7; 0.2 |
| From clients: edits; pings; presence and others | 1; 0.26; 0.2 | Not counted again |
| The rest: pure ACKs, and the links between nodes | About 13 | About 12.5 |
| Packets on loopback | 26.7 | 25.3 |

A client's kernel acknowledges nearly every write, and the gateway has no say in that. A write costs about 10 µs in the kernel, half of it the receiver's input on loopback, and mostly in cache misses.
So the 178,000 writes a second take 1.8 cores, and reading, forwarding and wakeups about 0.3 more in the kernel. **That leaves 0.1 cores of the goal for all user code,** which takes 0.85. Fewer writes need a longer delay, and p99 is 46 ms of 50.

In a profile of one gateway with TLS and a tenth of that load, `send` was 46% of the loop and BoringSSL 13%. No Java method had over 1.1%. At 12,000 edits/s in three-person documents, `send` was 46%, `recv` 8%, the WebSocket decoder 4% and the timers of the metrics 3%.

## What each change gains

A private build switched the rules every 7 s, three times each, in two runs on a 32-core machine: seed 270110, and then 811307. Cells are medians of three slots. The gateways' CPU varied by a tenth between slots of one rule, which hides every difference,
and the sequencers' collections moved p99 by up to 15 ms. Only the packets and the medians are reliable.

| Rule | Thousand packets/s | p50 of small documents | p99: hot, medium, small |
|---|---|---|---|
| Before | 418; 344 | 38; 38 | 45, 48, 50; 43, 47, 49 |
| Only: a busy gateway batches the presence of large idle rooms | 401; 331 | 39; 38 | 46, 49, 51; 48, 52, 54 |
| Only: sparse documents do not wait | 425; 345 | 18; 18 | 52, 55, 48; 47, 51, 45 |
| Only: dense documents wait an eighth longer | 408; 333 | 39; 38 | 55, 55, 55; 46, 47, 48 |
| **All three** | 396; 326 | 17; 17 | 49, 49, 42; 47, 50, 43 |
| All, with a fifth longer | 385; 319 | 18; 18 | 57, 56, 50; 49, 49, 43 |

The gain from presence will be smaller at the whole peak. This workload puts 94,000 idle clients into 6,000 documents, so it has more rooms of hundreds.

| One run each with all three, and the [deferred redirects](client-moves.md) | p99, worst class | Server µs per keystroke | Gateway cores |
|---|---|---|---|
| A quarter of the peak | 45.8 | 370 | 3.11 |
| The same with TLS | 49.6 | 447 | 4.18, of which handshakes 0.10 instead of 0.52 |
| peer-bench, 300 typists | 29.7 | | 0.54 of 1.46 |
| peer-bench, 60,000 edits/s | 2,884 | | 1.32 of 3.96 |

In the room, each gateway makes up to 12,500 writes a second for a commit every 12 ms. Half of the peer's p99 would need more of them, so 0.7 cores in all is out of reach with three replicas.

## Slow commits used up the delay

On real machines in three sites, commits took 48 ms on average against a minimum of about 16. The gateway subtracted the difference from its 32 ms, waited 6 to 10 ms, and sent 533,000 messages a second where an earlier build had sent 373,000.

| Option | Verdict |
|---|---|
| Always wait at least 20 ms | Not built. It delays the slowest commits, which make p99, also in one site |
| Extend the delay when clients report queueing on their links | Not built. Reports are untrusted, and it needs machines to tune |
| Count a mean wait beyond 12 ms as distance (chosen) | One site is unchanged, and a commit that is much slower than the mean is still flushed at once |

With simulated commits every 12 ms that take 16 to 80 ms, writes fell from 627 to 450 per 1,000 commits (`FanOutTest`). It has not run on real machines.

## Opens

An open takes four round trips: TCP, TLS, the upgrade and `OPEN`. Both clients asked for the token only after the third, which added the application's own round trip. They now ask at the start.
A browser cannot send `OPEN` before the upgrade's answer, and a snapshot over about 14 kB needs further round trips for TCP's slow start.

## Failed

| Attempt | Result |
|---|---|
| Telling sparse documents by the mean gap between entries ("Flush a document at once if its entries are far apart on average") | Their p50 went from 38 to 37 ms. People type in bursts, so gaps are short although two keystrokes rarely fall within one delay. The next commit counts that directly |
| 36 ms for all documents | 3 to 8% fewer packets, and a p99 of 48 to 56 ms |
| Polls and flushes every 8 ms instead of 4 | No less CPU, and 3 to 9 ms more at p99 |
| The JVM's default inlining | 0.78 user cores against 0.79, and a p99 of 189 ms instead of 47 with the first seconds |
| CUBIC instead of BBR on the sending sockets, in a C program | 9.3 and 9.4 µs per send, against 8.6 and 8.3 |

Not built: Netty's io_uring transport, which [gained nothing before](wakeup-cost.md#io_uring); a WebSocket decoder of our own, for at most 4%; and pings every 60 s, for about 1% of the packets and later latency reports.
