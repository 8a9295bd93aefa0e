# Where the time goes at the three-site peak

## Question

One machine holds a quarter of the peak and has no packet limit. It cannot say whether 40 gateways carry the packets of the whole peak with TLS on 150 server cores, or which stage of a keystroke takes the time when sites are 15 ms apart and clients 80 ms away.
The smallest cluster that answers this is that layout, with enough load machines to stay below their own packet limit.

## Method

Two valid runs of `3b92e715`, before declared edits and any speed work: `bench peak` with the seeds 300118451 ([run 1](../bench/results/cluster/three-sites-1.76-keys.txt)) and 300118453 ([run 2](../bench/results/cluster/three-sites-2.54-keys.txt)), a 15 s warm-up and 40 measured seconds.

- **Load:** 400,000 connections on TLS, 60,000 keystrokes/s and 5.3 million deliveries/s, with presence, from 50 machines of 4 cores. Six more were left out beforehand, because their hosts took 32 to 53% of their busy time.
- **Servers:** 150 cores in three sites and three cells: 3 coordinators of 1 core, 9 sequencers of 3, and 40 gateways of 3. Default settings, JDK 25, virtual AMD EPYC machines whose traffic passes through a user-space tunnel on their own cores.
- **Short of the target's peak:** 400,000 stored documents with a median of 1,000 characters, not 2 million real contracts; no continuous backup; and no `bench floor` beside it. Edited documents had real lengths.
- Each machine sampled `/proc` and its node's metrics every 5 s. Stages are the gateways' histograms, interpolated within buckets of 1, 2 and 5 times a power of ten, so means are exact and percentiles are rough.

## Result

Promises 1 to 4 held, and **promise 5 was broken in both runs.** Times are in ms; a cell has run 1, then run 2.

| Phase of a keystroke | Limit | Mean | p50 | p99 | p99 on the median gateway | At the 90th percentile of gateways | On the last gateway |
|---|---|---|---|---|---|---|---|
| Held back by its client | 0 | 3; 9 | 1; 1 | 40; 259 | 38; 187 | 169; 862 | 917; 1,806 |
| The client's link, both ways | 80 | 94; 96 | 80; 81 | 196; 236 | 194; 255 | 211; 452 | 815; 637 |
| To the owner and back, with its queue | 0 to 15 | 30; 29 | 30; 29 | 163; 160 | 164; 160 | 193; 397 | 1,457; 1,575 |
| Commit on the replicas | 16 | 52; 43 | 46; 40 | 181; 139 | 180; 139 | 185; 152 | 187; 155 |
| The gateway's batching and writes | 1 | 28; 37 | 31; 30 | 152; 417 | 117; 328 | 296; 1,490 | 1,838; 1,806 |
| **Keystroke to screen, worst class** | **97 to 112** | | **193; 183** | **556; 1,024** | 494; 870 | 862; 2,185 | 1,180; 2,465 |

The limit is the round trips that a keystroke must make, plus 1 ms each for an fsync and a flush. It is 97 if both gateways are in the owner's site. The median is 1.7 times the upper figure, and p99 5 to 9 times.
The last row's gateway columns are the time to an acknowledgement in quiet documents. A bare TCP handshake with a gateway took 86 ms, and 134 to 137 at p99, so this network alone takes about half of the 90 ms that the target leaves.

| The median machine, in % of its cores | Computing (user) | Sending (kernel and softirq) | On disk | Taken by its host: median, last | Idle | Packets/s | Cores of the node; of the tunnel |
|---|---|---|---|---|---|---|---|
| Gateway | 18; 19 | 43; 43 | 0 | 3, 45; 4, 42 | 37; 33 | 40,600 | 0.54, 0.72; 0.59, 0.72 |
| Sequencer | 36; 35 | 33; 34 | 1; 2 | 7, 23; 2, 6 | 22; 26 | 10,500 | 1.17, 0.44; 1.14, 0.46 |
| Coordinator | 10; 8 | 14; 10 | 2; 1 | 2, 6; 0, 0 | 74; 81 | 600; 440 | 0.11, 0.06; 0.07, 0.05 |

The server processes used 31.8 and 33.2 of the 150 cores, or 530 and 555 µs per keystroke, and the tunnels 31 more. Gateways moved 25 packets per keystroke. The traffic between sites was not measured.

**What threads waited for.** A gateway's event loop ran for 47% of the time, and waited for a core for 18%. A sequencer's ran for 48%, and waited for a core for 29%; its journal thread ran for 3%, and waited for 8%. A journal sync took 2 to 3.5 ms.
The sequencers' read threads took 0.30 to 0.38 cores each, and read 8 to 12 entries from storage for each keystroke. RocksDB's compactions took up to 0.15.

## Why the last ones were last

- **A slower machine, and then everyone's reaction to it.** In each run, the gateway with the slowest stages had lost over 40% of its CPU to its host. It was evicted, which is right. But 6 and 7 gateways sent their clients away within a minute, and in run 2 three of the four worst had lost only 4 to 11%, all in the slow machine's cell.
  Clients moved at 900 to 1,700 a second, each with a TLS handshake and a resume, onto gateways that were already at 44,000 packets/s. The seconds with a p99 over 1 s came in two bursts per run. I infer that each burst is one such cascade, and did not time the evictions against them.
- **In run 1 a sequencer lost 23% to its host,** and was evicted. Its cell had 38 takeovers.
- **Without those bursts the target is still missed.** The best second of either run had a p99 of 242 ms, and the best gateways 300.

## What stands in the way

| Cause | Measurement | Lever |
|---|---|---|
| Three waits for batches | The three server stages take 109 to 111 ms on average, against about 27 of round trips and syncs. Two of them grow with the queueing delay, which the tunnel keeps high | Bound their sum by what promise 5 leaves |
| Packets | 40,600/s on the median gateway, near this network's knee of 45,000. Heartbeats are 35% of the messages to clients | Fewer heartbeats |
| A commit waits for the slower of two distant replicas | 43 to 52 ms against 16, and up to 9 witness publications per second on a healthy sequencer | Commit rule; thresholds that know the distance |
| Event loops share three cores with reads, compactions and the tunnel | 18 and 29% of the time in the run queue | Less work per keystroke; no replays |
| Eviction of gateways spreads | See above | Move clients at a rate that the others can accept |
| Opens | p50 435 to 443 ms, five round trips; a cold open of 350,000 characters has a p99 of 1.4 to 1.8 s | Fewer round trips |

## Wrong guess

I expected the distance to add its 95 ms to the 41 to 48 of one site. The median rose by 140 to 150 ms instead. These runs do not separate TLS, the heartbeats, three cores instead of four, and the tunnel's cost of delaying packets.

## CPU by thread

Cores in user mode plus the kernel, from `/proc` over 18 steady seconds of [a quarter of the peak](../docs/performance.md#a-quarter-of-the-peak) on one machine. "Before" is 0.4.0, and "after" is `59101a2a`.
The first two columns are the last of three alternating pairs, which the host disturbed least: it withheld 170 CPU seconds before, and 1 after. The others are one run each.

| Threads | Before | After | After, with TLS | After, in three sites (invalid run) |
|---|---|---|---|---|
| Gateways' event loops | 1.43 + 3.26 | 1.13 + 1.86 | 2.40 + 2.39 | 2.12 + 2.78 |
| Gateways' TLS handshakes | | | 0.45 + 0.07 | 0.27 + 0.04 |
| Sequencers' event loops | 0.84 + 0.36 | 0.58 + 0.17 | 0.84 + 0.22 | 1.13 + 0.45 |
| Sequencers' reads and conflict checks | 0.54 + 0.03 | **0.75 + 0.04** | 0.89 + 0.04 | 0.95 + 0.13 |
| Sequencers' collector pauses | 0.26 + 0.04 | **0.42 + 0.03** | 0.50 + 0.03 | 0.41 + 0.03 |
| Sequencers' journal and apply | 0.21 + 0.16 | 0.18 + 0.10 | 0.19 + 0.13 | 0.22 + 0.25 |
| All server threads | 8.08 | 5.93 | 9.10 | 9.93 |

On an undisturbed host, 0.4.0 later took only 6.1 to 6.3 cores in all, so most of this gain was the host's. The rest is in the gateways' kernel time: heartbeats fell from 54,000 a second to 18,000. The same build took 2.43 and 3.10 there in its more disturbed runs. The read threads and the collector rose.
