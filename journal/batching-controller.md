# One batching controller

## Problem

Five mechanisms delayed a keystroke, coupled by comments: a commit tick for hot documents, the group commit's interval by operation count, a flush interval by reader count, a delay by the
share of time in socket writes, and an optional poll interval ([flush-tick](flush-tick.md), [log-flush-interval](log-flush-interval.md), [wakeup-cost](wakeup-cost.md)). They had 22 constants, and two faults.

- At 24,000 edits/s on four cores the median was 55 to 62 ms. The write-share controller kept raising the delay of small documents, for which a delay saves almost nothing.
- On networked machines nothing saw the real limit. The gateways' event loops were 30% busy while the network's tunnel saturated: `24faa12` sent 45,000 to 49,000 packets/s from each gateway machine, and had a p99 of 1.6 s.

## Counting first

A third of the peak with typists at 1 key/s, on `24faa12`, in messages per second to clients: 282,000 with edits and 48,000 heartbeats, of which I estimate 35,000 to idle connections. I had expected the ten hot rooms to dominate.
They account for about 60,000. The rooms of 5 to 100 typists make most of the rest, and their entries are 10 to 100 ms apart, so only a long wait merges them. Clients sent 19,000 edits and 4,900 pings.

## Signal

| Signal | Verdict |
|---|---|
| Share of the loop's time in writes | The old one. It is about equal in a hot room on loopback, which wants 5 ms, and at the peak on machines, which wants 25 ms |
| Round trip to the sequencers | Sees both, but would double the latency of an idle cluster that spans regions |
| That round trip less its minimum: the queueing delay (chosen) | 1 ms on idle machines and 5 to 20 ms at the peak. It rises whether a loop, a CPU or the network is the limit, and batching lowers it |

The health probes already measure it five times a second. The median over peers ignores one slow sequencer, and the median of seven rounds ignores a collection.

## Rule

Full peak at 1.5 keys/s outside the hot rooms, 110 server cores, three cells. One run, in which a private build changed the rule every 12 s. Latencies are the medians of each second's figure, and a difference under 10 ms is noise.

| Gateway rule | Packets/s of two gateway machines | Hot p50 / p99, ms | Small p50 / p99, ms |
|---|---|---|---|
| One tick for all documents, 18 ms | 41,800, 40,000 | 53 / 125 | 53 / 128 |
| The same, 25 ms | 37,900, 35,800 | 52 / 112 | 52 / 115 |
| The same, 35 ms | 33,000, 30,700 | 54 / 108 | 55 / 131 |
| The same, 45 ms | 30,000, 28,800 | 62 / 123 | 61 / 131 |
| 25 ms from each document's first entry | 32,100, 31,800 | 52 / 119 | 60 / 123 |
| 35 ms from each document's first entry | 29,400, 27,900 | 57 / 140 | 70 / 146 |
| 35 ms from each document's last flush | 34,000, 32,300 | 56 / 124 | 37 / 104 |
| One tick, 2.5 times the queueing delay | 33,900, 38,300 | 51 / 114 | 50 / 116 |
| One tick, 4 times the queueing delay | 29,900, 34,500 | 57 / 131 | 56 / 131 |

The optimum is flat: what a longer wait adds, the shorter queues take away. Below it the cliff is steep. In an earlier run, 12 s at a fixed 5 ms saturated one machine's tunnel, and p99 stayed at 1 to 5 s for a minute at a fixed 15 ms.
We chose one tick of three times the queueing delay. Waiting from the last flush has the best median for small documents, but the worst class decides. A room also waits 30 µs per reader, or one room would take a whole idle loop.

| Sequencer rule, with a 25 ms tick | Packets/s of one sequencer | Hot p50 / p99, ms |
|---|---|---|
| Commits 2 ms apart, followers sync at once | 7,800 | 52 / 112 |
| 4 ms | 8,200 | 53 / 108 |
| 8 ms | 6,200 | 53 / 120 |
| 4 ms, followers wait for their own interval as before | 7,600 | 55 / 117 |

An owner now spaces commits by its own queueing delay, and at least 2 ms. A follower no longer waits a second time, which gave about 2 ms of the median. A keystroke in a busy cluster therefore still waits twice: briefly at the owner, and once at the gateway.

## Heartbeats

A burst was followed by ten heartbeats, 500 ms apart. One is enough, and the owner's checksum now comes 100 ms earlier to ride on it. Idle heartbeats went from 3.5 to 5.1 s on average. Eight seconds would save another 3% of all messages,
but an idle reader whose second gateway also fails would then exceed 10 s. At the peak: 132,000 to 75,000 heartbeats/s.

The longer idle interval broke promise 4, with a delivery of 11.4 s ([promise-check](promise-check.md)). It is 4 s again, or 3.9 s on average, so the figure of 75,000 no longer holds.

## Not done

- Clients acknowledge nearly every segment, which doubles the packets. Delaying that in the Java client would only flatter the load generator.
- Holding back an author's own acknowledgement: at most 3% of the messages in this shape.
- The signal misses a queue that builds only towards clients. Under `24faa12`, handshakes from generators took 800 ms at p99 while those to sequencers took under 100 ms.

## A mistake

I attached a profiler to two sequencers during a measured run. Its start made both so slow that they were evicted, and the run's p99 was 773 ms instead of about 150.

## The values in 0.5.0

A document's entries wait for the longer of two delays, counted from the first one. Both are nearly zero without load.

| Delay | A gateway's writes to clients | The interval between an owner's commits |
|---|---|---|
| CPU budget: a leaky bucket, which reacts within tens of milliseconds | 60 µs per write, up to 32 ms | 2 ms per record, up to 12 ms |
| *Queueing delay*: the time by which probes exceed their shortest round trip | Twice that, up to 64 ms | Once that, up to 24 ms |

The gateway subtracts the time by which an entry's commit exceeded the fastest recent one, so its limits bound the sum of both waits. If commits exceed it by over 12 ms on average, that excess counts as distance. A document does not wait if under a tenth of its commits follow another within the delay, and waits an eighth longer if over nine tenths do. A gateway whose bucket is full also reads its sockets only every 4 ms. A room is flushed in groups of 256 readers, at intervals of 30 µs per reader up to 64 ms. Commits are at least 2 ms apart.

## A budget for CPU

The queueing rule batches only once a queue has formed, and needs a second to notice one. In 0.2.0 a quarter of the peak had a p99 of 15 to 19 ms on 10.3 cores, and a room of 300 took twice the CPU of 0.1.0 for the same latency.
On [1,000 machines](thousand-machines.md) the gateways sat at the network's limit of packets, because the probes do not see the path to the clients. Nobody notices less than about 50 ms, so that slack should buy fewer writes.

### Roofline

In a gateway at an eighth of the peak, `send` was 63% of the samples, `recv` 3%, and no Java method over 1.2%: 30,000 sends a second took 11 µs each, most of it the receiver's TCP input and wakeup on loopback.
Netty's pipeline, allocation and the collector were a few percent together, so I left them alone. What counts is the number of writes.

A document with λ entries a second that waits T from its first unflushed entry is flushed λ / (1 + λT) times a second. On a shared tick it is (1 − e^(−λT)) / T, which at λT = 1 is a quarter more for the same longest wait.
A shared tick also puts all writes into one burst, whose length adds to the latency. So documents now wait from their first entry, and the queueing multiple fell from 3 to 2: the table above has 25 ms of this rule equal to 35 ms of a tick.

### Rules

| Rule | Result |
|---|---|
| 80 µs for each write that is waiting, less the time that the entry waited at its owner ("Delay flushes by the number of waiting writes") | 88,000 writes/s instead of 96,000, at an eighth of the peak. By Little's law the waiting writes are the rate times the delay, so I expected the delay to grow whenever the rate exceeded the budget. Subtracting the owner's time gave it a stable state at zero |
| A leaky bucket whose content is capped | A room of 300 on one gateway was flushed every 12 ms instead of every 18: the cap discarded most of each large charge |
| A leaky bucket whose delay is capped (chosen) | See below. It needs no timer and no signal from another node, and a quiet node's bucket is empty |

A flush is charged four writes more than it has readers, an estimate for reading and forwarding its edit. That lets one budget pass 150 readers every 12 ms, and still fill up at the peak, whose flushes are many and small.
An owner's bucket spaces commits by up to 12 ms from 500 records a second. A room of 300 on two gateways is then flushed as each commit arrives, so its two waits do not add up.

### Results

One run per row on a quiet 32-core machine, so small differences mean nothing. A quarter of the peak has 10 gateways, 2.2 keys/s outside the hot rooms, and 6,000 stored documents; 12 s are measured. The last row includes other changes of 0.3.0.

| A quarter of the peak | Messages/s to clients | Cores: gateways, all | Worst p50 / p99, ms | p99 with the warm-up |
|---|---|---|---|---|
| 0.2.0, in earlier and longer runs without presence | | 7.8, 10.3 | 6 / 15 to 19 | 389 to 486 |
| The buckets, without presence, on a contended host | 146,000 | 5.2, 7.8 | 33 / 48 | 783 |
| Also [polls every 4 ms](wakeup-cost.md#polling-less-often-over-the-budget) | 139,000 | 3.9, 5.5 | 36 / 48 | 543 |
| As released, with presence | 170,000 | 4.7, 6.5 | 33 / 47 | 568 |

| peer-bench, four server cores | Cores | p50 / p99, ms |
|---|---|---|
| 300 typists, 0.2.0 | 2.12 | 7 / 15 |
| The buckets | 1.30 | 11 / 157 |
| As released (two runs) | 0.98, 0.94 | 11 / 99, 10 / 18 |
| 24,000 edits/s, as released | 2.92 | 40 / 64 |

### What remains

- At 11 µs per send, the last quarter-peak row needs 1.9 cores for its messages and 0.2 to read and forward its keystrokes. Its loops took 3.3 in the kernel and 1.1 outside, about twice that. `bench floor` was not run as a check.
  Fewer writes would need a longer wait, and p99 is at 47 ms.
- The first 4 s still have a p99 of 400 to 800 ms. The controller is not the cause any more, since its bucket fills within 50 ms.
- Five of six runs with 300 typists had a maximum of 200 to 390 ms, which made their p99. It was neither the controller, nor a collection, nor the machine: a log of class loading put it at the room's first
  conflict mark. An SDK without presence retained no entries, so it could not move that mark to its version, and all 300 listed the conflicts at once. It now retains 256 to 512.
- Nothing measures congestion towards clients. The budget bounds the writes instead, and was not tried on networked machines here.

## At three sites

One gateway with its share of the three-site peak: 10,779 TLS connections at 80 ms, 1,650 keystrokes/s, and three sequencers 15 ms apart. One room of 81 typists stands for its part of the ten hot rooms. One run each, on four shared cores.
Packets are an estimate, from one acknowledgement per message to a client and about 1.5 per keystroke on the links.

| Limit of the budget's delay | Messages to clients per keystroke | Packets | Worst class: p50; p99 of a typical 2 s, ms | Gateway cores |
|---|---|---|---|---|
| 32 ms (kept) | 9.8 | About 22 | 137; 157 | 0.40 |
| 48 ms | 7.9 | About 18 | 150; 176 | 0.29 |

The first run's p99 is from its first 20 s. A profiler and other load disturbed the rest, which made its whole p99 297 ms, against 184 in the second run. On real machines, the earlier rules had sent 11.1 messages and 25 packets, with another shape of the load.

**16 packets are not reached.** They would take about 64 ms, and leave under 10 of the 200 ms for everything that a real network adds. At 22, a gateway moves 36,000 packets/s, which is below the knee of 45,000.
Where a queue does form, the queueing rule already raises the delay to 64 ms. A limit of 48 ms would also miss the target of 50 ms within one site.
