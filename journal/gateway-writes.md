# Fewer and cheaper writes in the gateway

## Problem

At a quarter of the peak, the released gateways took 4.7 of 7.3 cores, and the goal was half. They sent 150,000 messages a second with edits, 54,000 heartbeats, 16,000 with presence and 7,000 others, mostly marks.

## Profile and roofline

A twentieth of the peak on five busy cores, with async-profiler and kernel stacks, in percent of a gateway's loop:

| | Plain | TLS |
|---|---|---|
| `send` to clients | 60 | 40 |
| Netty's outbound pipeline and encryption | 0 | 27 |
| Reading clients and links | 21 | 21 |
| Of all these, heartbeats; presence by itself | 19; 6 | 27; 9 |

A send costs 11 to 13 µs in the kernel, spread over dozens of functions, and a third of the loop is the receiver's TCP input on loopback. No Java method has over 1.2%. An idle connection has no cost apart from its heartbeats and its pings.
Ten gateways had seemed to cost 460 µs per keystroke against 170 in the profile. A generator that polls once a millisecond took their kernel time from 4.5 to 2.6 cores, so most of that gap was the wakeups of the receivers.

The sends with edits follow from the latency: a document with λ entries a second and a delay T is flushed λ / (1 + λT) times. A p99 of 50 ms leaves about 32 ms for the commit and the flush together, which gives 140,000 to 150,000 sends.
A reader must also hear something every 5 s to leave a vanished gateway within 7 s, which gives about 15,000. That is 1.8 cores in the kernel before any other work, so **half of the release is out of reach at that p99.**

## What each change gains

A private build switched the rules every 8 s within one run, on a 32-core machine. A quarter of the peak ran twice, in opposite orders. Its host withheld 1.5 to 3 cores, so only the packets on loopback, acknowledgements included, are reliable.

| Rule | Thousand packets/s | p99 of a typical 2 s, ms |
|---|---|---|
| Before | 477, 481 | 80, 71 |
| Only heartbeats every 4 s | 405, 421 | 123, 61 |
| Only marks and presence in other writes | 461, 470 | 89, 60 |
| Only 32 ms less the commit's wait, instead of 24 ms | 514, 497 | 63, 62 |
| **All three** | 433, 435 | 62, 80 |
| All, without subtracting the commit's wait | 377, 378 | 78, 70 |
| All, with 36 ms; 40 ms | 419, 441; 393, 406 | 64, 65; 69, 64 |
| All, with a flush charged 4 writes instead of 10 | 420, 451 | 62, 58 |
| All, with polls every 8 ms | 427, 416 | 56, 54 |
| All, with commits 6 ms apart; 18 ms | 405, 402; 441, 440 | 51, 51; 51, 52 |

**A wrong guess.** I expected the subtraction to save writes. It costs 5%, and buys a shorter tail: a busy document's first entry has always waited the whole commit interval. It stays because it bounds the sum of the two waits, at 64 ms instead of 200.
Shorter commits save 7% of the packets, but an earlier profile puts their cost in the sequencers higher than that.

| Other loads, one run each | Before | After |
|---|---|---|
| A tenth of the three-site peak with TLS: gateway cores; thousand packets/s; p99 | 2.9; 430; 159 ms | 1.8; 333; 156 ms. With 24 ms: 2.4; 409; 148 ms |
| A quarter of the peak with TLS, only the direct write: gateway cores in two slots | 6.7, 8.9 | 5.8, 7.6. With all changes 6.7, 6.1 |
| 20,000 viewers on four gateways, in groups of 256: p99 and cores, by the cap on the interval | 150 ms: 162 ms on 1.7 | 64 ms: 90 ms on 3.5. 48 ms: 80 ms on 3.9 |

The audience's run was invalid, because its generators lagged by up to 412 ms at p99 in some seconds.

## Heartbeats

The interval of 1.8 s only compensated for TCP's backoff after a [short partition](bugs/record-6.md). `TCP_RTO_MAX_MS` caps that at 1 s, so the interval is 4 s again. With the released SDK, 30 idle readers and dropped packets in a network namespace,
partitions of 1.5, 2.5, 3.4, 4, 5 and 6.5 s left a reader stale for at most 785, 972, 264, 315, 633 and 476 ms.

A connection keeps 1.8 s if the kernel lacks the option, or if a header shows a proxy, whose socket is the one that matters. Rejected by calculation: thin-stream timeouts leave 2.3 s at a round trip of 80 ms, and a client that probes after a late heartbeat leaves half of the interval.
The cap makes a link with a round trip over 1 s retransmit spuriously; that was not measured.

## TLS handshakes

The code assumed that a task executor takes signatures off the event loop. With BoringSSL it takes only the certificate's selection: during 10,000 handshakes with RSA-2048, the loop used 22 s and the executor 1.5 s in two rounds.
Handshakes now have their own event loops, and a finished channel moves to its worker.

| 10,000 handshakes at once, one gateway on two shared cores, two rounds | Before | After |
|---|---|---|
| Longest wait of another connection, ms | 4,637, 7,467 | 125, 32 |
| Failed handshakes | 1,331, 147 | 0, 0 |
| Until the last one, s | 14.9, 15.1 | 11.3, 12.2 |

Session tickets were off, and are now on. Their keys are random and per gateway, because keys that gateways derive from a stored secret would cost TLS 1.2 its forward secrecy.

## Not built

- **io_uring for batches of sends** needs native code of our own, for [at most a tenth](wakeup-cost.md#io_uring).
- **A read path without Netty's decoder** could save about 5% of the loop, by the profile.
- **Gateways in the owner's site** would save up to 15 ms of 156. **`OPEN` in the upgrade request** would save one of an open's round trips, but puts the token into a header that proxies log.

## Beside the peers

On four server cores, after all of these changes. The host withheld CPU in every run but the last of the room, and the release did not run beside them.

| Load | Result | Target |
|---|---|---|
| 300 typists, three runs | p99 93, 43 and 30 ms. In the last, the owner took 0.9 cores and each gateway 0.3, of 1.8 | About 20 ms on 0.7 cores |
| 40,000 edits/s, one run | p99 4.6 s. The sequencers took 2.3 cores and the gateways 1.0 | 60,000 under 200 ms |
| 60,000 edits/s, two runs | Did not finish within the 62 s that I allowed | |
