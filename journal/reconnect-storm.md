# Admitting a reconnect storm

## Problem

When a gateway dies, 10,000 clients arrive at another within about 100 ms. They should be current within 3 s, and editors who are
already there should not notice. Figures are from single runs on a shared machine at a load average of 40 to 100, so they show
direction, not size.

## Where the clients wait

The first version accepted 16 connections per loop iteration, Netty's default, on the guess that the kernel's listen queue is free
pacing. That was wrong: the queue holds 4,096, and a client that overflows it retransmits its SYN after 1 s and then 3 s.

| Version | Gateway | Slowest resume, or longest pause |
|---|---|---|
| 16 accepts per iteration | never used before | 7.2 s |
| 512 accepts per iteration into our own queue; 128 registrations and 256 opens per turn | never used before | 5.3 s |
| The same | after one storm | 3.0 s |

The machine's overflow counter still rose in both later runs, by 21,719 and 5,195, though other load tests shared it. A new gateway
resumed about 1,200 clients/s at first and 5,000/s three seconds later, while its JIT compiler used more CPU than its event loop. What
remains is mostly warm-up. In the first run, which counted them, the sequencers read no snapshot.

## TLS

With signatures on the event loop, 3,300 clients arriving at 1,700/s with an RSA 2048 certificate took 70 s to connect, and 8 s in a second
try on a quieter machine. The likely cause was that handshakes queued past the clients' 3 s timeout, so the gateway signed for
clients that had left. Signatures now run on other threads, and waiting connections are not read while those threads have a backlog. The same load
then connected in about 3 s. The Java client began to double its timeout in the same period, so the gain is not this change's alone.

## What a resume costs

A resume subscribes without a snapshot, and readers that miss the cache share one fetch per document. An idle connection holds 4.5 kB of
live heap, with its share of documents and cached tokens (10,000 connections on 2,500 documents, class histogram).

A snapshot is cached for 2 s, but only served while it is at the head. Serving an older one with the entries after it would save loads in a
busy room, but those entries can show text that was deleted before the user had access. Clients that open together still share a load:
708 opens of one idle document took one.

## A lost site

At [the three-site peak](three-site-peak.md#the-lost-site), 112,000 idle clients resumed within 5 s. Their waits were spread evenly from 0.4 to 3.6 s, as in one queue that is served at about half the rate of its arrivals.
That run did not time the stages of a resume, so it cannot say which queue. The report now has the rows `handshake`, `OPEN to OPENED` and `abandoned attempt`.

### Where the time goes

A local run has the same signature: 13,480 TLS clients at 80 ms, three gateways, four sequencers and 400 keystrokes/s, with one site cut off. About 2,150 clients arrive at each of two gateways.
All processes shared four cores of a busy machine, so every run was invalid for lag, and the CPU available varied between runs.

About half of a resume was its handshake, and **clients made two to three connections for each resume.** At 80 ms a second attempt started after about 550 ms. Once handshakes took that long, the added attempts made them slower still.

| Change | Why | Gain by itself |
|---|---|---|
| A client without pending edits gives a route's first fallback 1.5 s before a second attempt | That fallback is in another zone, so it is more likely busy than silent. A typist's attempts are as quick as before, and have less competition | The abandoned attempts below. Its times were not separated from the others' |
| An open stays queued, with `QUEUED`, while a responsive owner has not answered its subscription | It was refused after 3 s, made a new handshake, and joined the end of the same queue | Not measured |
| A typist's lookup [overtakes](bugs/typist-waits-behind-idle-lookups.md) those of idle and resuming clients | It waited behind them up to three times | Not measured |
| A new connection is charged as 32 writes to the [CPU budget](batching-controller.md#a-budget-for-cpu). Over that budget, a resumed client gets its presence list after 5 s | Each arrival in a popular document made its owner encode up to 1,000 participants | At most one list for 50 arrivals in a test |
| `ROUTE` shares the write of `OPENED` in a resume | One write and its acknowledgement fewer | 307 instead of 461 other messages/s in these runs |

The runs alternated, with one generator for both builds. Times are in ms, one figure per run.

| | Before | After |
|---|---|---|
| Abandoned attempts, for about 4,270 resumes | 4,210, 5,626, 7,840 | 157, 182, 1,405 |
| Resume, median | 1,485, 2,611, 4,710 | 614, 819, 2,048 |
| Resume, longest | 4,014, 3,727, 6,349 | 988, 1,556, 3,830 |
| Handshake, median | 748, 1,254, 2,458 | 338, 440, 1,147 |
| Longest pause of a typist | 2,765, 3,441, 3,564 | 2,499, 2,591, 3,584 |
| Of a reader | 7,209, 6,636, 6,840 | 6,103, 6,308, 6,922 |

Four round trips and a subscription take about 370 ms. The longest pauses hardly differ, because only about 150 clients of edited documents resume in such a run. **The peak was not run again here.**
With the earlier generator, whose typists shared threads with the storm's handshakes, the earlier build had pauses of 5.8 and 9.2 s. That difference is the generator's, not the product's.

With one of three gateways paused and 1,150 clients to move, the longest resume took 486 ms and the longest pause 5.9 s. In `bench slow-links`, a typist left a vanished machine in 1.0 s. One run each.

The cost: if the first fallback is silent too, an idle reader needs up to 7.9 s instead of 6.6, by calculation. That takes a second failure, or gateways that share a machine and have no zones.

### A handshake's CPU

One thread, in memory, 1,500 handshakes per row, BoringSSL on JDK 25:

| Certificate and key exchange | Gateway, µs | Client, µs |
|---|---|---|
| ECDSA P-256, and the default hybrid of X25519 and ML-KEM | 375 | 515 |
| The same, resumed with a ticket | 243 | 337 |
| ECDSA P-256, X25519 only | 201 | 228 |
| RSA 2048, the default | 966 | 418 |

### Rejected

- **Tickets that every gateway accepts** would save 130 µs and no round trip. A client also keeps tickets by host, so it offers none to a fallback with its own name.
- **X25519 alone** would save 0.2 cores per gateway for 4 s, and give up the post-quantum key exchange for contracts.
- **A shorter heartbeat interval for recently edited documents** would cost 1 to 3% more writes, by calculation. It lowers the longest pause only if no edit follows a pause of over 10 s, and some always do.
- **Progress in TLS as a sign of life** is invisible to a browser, so only the load generator would gain.

**A wrong guess:** that clients lose time on further gateways of the dead site. A route's first two fallbacks are already in the other zones.
