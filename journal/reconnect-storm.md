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
