# Cold opens

## Problem

On real machines a cold open of 350,000 characters had a p99 of 369 to 497 ms, and a sequencer served about 800 small ones per second. In a `perf` profile the read thread spent 21 ms on a large open,
over 40% of it validating text: three passes of `charAt` or `codePointAt`, which the nodes' limits on inlining leave as calls.

## Changes

| Change | Effect |
|---|---|
| The gateway reads the content while its subscription is in flight | By counting: two round trips fewer, of seven. The result is dropped if it precedes the subscription's head or has another generation |
| The owner reads the store during the epoch confirmation | The read overlaps a round trip. The confirmation covers the state at its call, so the read stays linearizable |
| Validation and checksums run over `char[]` blocks | No call per character |
| A version that is stored as entry 1 or as a snapshot is scanned and sent as it is | No rope and no encoding. A version with later entries is still replayed |
| Point reads for the latest snapshot and the first chunk | They use the Bloom filters; two iterators read a block of every level |
| Documents up to 128 KiB load in the `LOOKUP` class | `CONTENT` admits four tasks per round trip through the event loop, and small documents waited behind large ones |

They were measured only together, on loopback, where round trips cost nothing. The p50 halved for both sizes. Sequencer CPU fell by a third for small documents and by half for large ones,
short of the several times that were the aim: over half of what remains for a small one is the event loop, much of it wakeups. [Performance](performance-0.1.0.md#large-documents-long-histories-and-moves) has the table.

## Not done

- **Compressing snapshots for clients.** By arithmetic it saves about two round trips of slow start for 400 kB, and costs several milliseconds of CPU and a change in every client.
- **Faster preloads.** They did not gain on four cores. Compaction is the largest share of the profile, and the rest is spread over five threads.

## Wrong guess

A first baseline showed a p99 of 1.3 s at 1,000 opens/s. It followed a repeated preload on saturated cores; after a pause and a warm-up it was 36 to 66 ms.

## Compressed snapshots

On virtual machines the p99 was still 242 to 338 ms. A TUN device that delays every packet by 3 ms and logs it gave the breakdown, with real TCP and those machines' MTU of 60,000.
The Java client opened 4 cold documents a second beside 300 keystrokes a second, on a machine with a load average over 100. Medians of 50 opens, in ms:

| Step | Round trips | Before | Compressed |
|---|---|---|---|
| TCP and the WebSocket upgrade | 2 | 19 | 18 |
| `OPEN` to the first part: the owner's read, its epoch confirmation, and the transfer to the gateway | 2, and that transfer | 34 | 35 |
| First to last part | 5, then 2 | 35 | 13 |
| The last part's flight, and decoding | 0.5 | 14 | 14 |
| All | | 106 | 87 |

The transfer was limited by the client's receive window, which grew from 60 kB by 70, 89 and 89 to 206. At an MTU of 1,500 the sender's slow start takes its place. So I was wrong above to put compression aside.
396 kB become 125, and the largest of eight real contracts shrinks by the same factor of 3.2. Compressing takes the owner about 5 ms, by that contract's rate, and the shorter transfer to the gateway returns as much.

On the same link, alternating against one cluster, the SDK of 0.2.0, which gets no compression, opened in 102 ms (p90 134), and this one in 92 (104). An HTTP read of the 473 kB of JSON took 83 ms, 58 of them to its headers.
The round trips that remain are 6.5 of about 7 ms, so half of an open is still CPU and scheduling on that machine. The p99 on virtual machines was not measured again.

| Option | Result |
|---|---|
| The owner deflates the whole content, in the `CONTENT` task (chosen) | Off every event loop, within the user's share, and once for a room. Parts and resumed downloads are unchanged, because they see only bytes |
| The gateway deflates each part | Not built. It would overlap the transfer, but put that CPU on the loops that deliver keystrokes, outside any share |
| `permessage-deflate` | Not built. A browser then compresses its keystrokes too, and each connection needs an inflater |
| A larger receive buffer in the Java client | Not built. It would help the load generator and no browser |
| Compressing documents under 128 KiB | Not built. They are nearly all opens, and gain a round trip at most on those machines |
| `DecompressionStream` in the SDK | It is asynchronous, and the entries behind a snapshot are applied synchronously. `fflate` is not |

A client below level 3 that opens at the same moment causes a second, uncompressed read. HTTP reads are not compressed; a load balancer can do that.

## At the three-site peak

There, a cold open of 350,000 characters had a p99 of 1,362 ms, and I suspected a queue on the sequencer. I found none in the steady state.

- In [that run](../bench/results/cluster/three-sites-fixed.txt), *every* open had a p50 of 474 ms and a p99 of 1,249. A bare round trip took 88 and 189 ms, and an open has at least five with TLS. The large document added 100 ms at the median, and 113 at the p99.
- In [eight local runs](takeover-cost.md#what-a-takeover-reads) with clients 80 ms away, reads of large contents waited under 1 ms for a thread at the median, and took 4 to 6 ms of CPU. The longest wait was 14 ms, apart from 119 ms in a run that was short of CPU.
  A cold open took 291 to 312 ms at the median, 23 to 36 ms more than other opens, of which 240 are three round trips.

After an owner change, opens did wait behind the loads of active documents, which now have their own queue. The target's p99 was not shown on either setup.
