# Cells, and routing by document

## Problem

Clients chose gateways at random, so every commit went to nearly every gateway. From 3 to 24 sequencers at equal load per node, p99 rose from 28 to 76 ms. Three independent clusters on 110 cores had a p99 of 53 to 71 ms where one had 114 and 169,
but over half of that gain came from each generator machine having fewer peers, which is a property of the test network. The cells themselves took 5 to 9 ms off the median and 45% off the sequencers' segments.

## Where a shard lives

| Option | Verdict |
|---|---|
| Store each shard's cell, and rebalance it | More state, and a second planner beside the replicas' |
| Plain rendezvous hashing | No state, but 256 shards on 15 cells would differ by a quarter |
| Rendezvous hashing with quotas (chosen) | Exact shares. In the placement model, a third cell moved 80 to 90 of 240 shards |

The home cell is one more rank in the replica selector, after zones, so conversion, growth, repair across cells and the return afterwards needed no code of their own. It depends on registered sequencers and not on running ones,
or one crash would empty a cell of three. Nothing moves while a sequencer has no cell; each intermediate state of a conversion would otherwise have a layout of its own.

## Where a client goes

A redirect is the client's existing return to its preferred gateway, made at once. Its failure therefore changes nothing. Clients follow only URLs that they were configured with, so a route cannot send a token elsewhere or lead past a firewall. A load balancer's hint is the query of such a URL.

**How many clients share a gateway.** With 32, I estimated that the busiest of 20 machines would send a third more than the mean; with 8, a sixth. Beyond 8 the first gateway deals clients at random. It keeps its share of them, so its own count tells the room's size without any message.

**Large rooms leave their cell.** My first version kept every room in its cell. On 110 cores the ten hot rooms fell about 6, 3 and 1, and the gateways of one cell made four times the deliveries of another's. Moving hot shards between cells takes a copy, which is too slow
when everyone starts at once. With rooms of over about 60 clients spread over all cells, deliveries per gateway were within 19 to 27 million, instead of 8 to 49 million.

## The alternative: owner and gateway on one machine

Commit `74a876b` prefers gateways on the owner's host, which saves two hops; a later commit removes that. I ran it on the same machines and workload (peak, 1.5 keys/s), as 27 machines with a sequencer and two gateways each, in nine cells, with every room kept on its owner's machine. One run each.

| Layout | Hot p50, ms | p99 of a typical second, ms | Longest pause |
|---|---|---|---|
| Separate, 107 cores, 3 cells | 54 | 100 to 130 | 3.7 s, caused by a profiler |
| Co-located, 101 cores, 9 cells | 53 | 180 to 590 | 10.7 s |

The hops that it saves come back as queueing: a room's fan-out, its commits and its neighbors' replication share one machine's cores and network. Seven of the machines had only three cores, and two of their cells were overloaded as a whole.
That exposed a fault in eviction, which compared sequencers with the cluster and passed shards around within such a cell. They are now compared with their cell. Separate machines stay the default. I did not run co-location with large rooms spread out.

## What cells did not do

Every generator machine still talks to every gateway machine, and that sets the latency here: a bare round trip took 10 to 12 ms at the median and 37 to 39 ms at p99. With each generator limited to a third of the gateways, it was 6 and 25 ms, and a typical second's p99 about 90 ms.
A document's clients are not kept on one event loop of a gateway, because the default is one loop. Clients remember a route for one session, not across page loads.

## The last runs, and the floor

The same 110 cores in three cells, on another set of machines, in the order run. Worst class, in ms.

| Run | p50 | p99 | With the warm-up | Bare round trip, p50 / p99 |
|---|---|---|---|---|
| `bb296f2`, 1.5 keys/s, between seven faults | 50 | 119 | 125 | 10 / 53 |
| `24faa12`, the same seed | 68 | 3,133 | 3,645 | 19 / infinite |
| Floor, 25 ms tick | 43 | 102 | 109 | |
| Floor, 15 ms tick | 42 | 90 | 106 | 12 / 38 |
| `08e4b7d`, the same seed | 54 | 152 | 270 | 12 / 50 |
| `08e4b7d`, 5 keys/s | 44 | 157 | 161 | 9 / 34 |
| `08e4b7d`, 0.5 keys/s | 67 | 280 | 379 | 14 / 83 |
| `549ad0a`, 2.5 keys/s, TLS | 60 | 159 | 553 | 10 / 43 |

- The floor itself misses 50 ms on this network. Lattice was at 1.3 and 1.7 times its p99.
- The runs were not alternated, and the hosts took 0.2 to 0.4 cores from each sampled gateway machine under `24faa12`, against under 0.1 in the next run of the new code. Part of that gap may be the hosts'.
  On the first set of machines, `24faa12` had a p99 of 1,608 ms.
- The warm-up fails in its first 1 to 9 s, when every document is loaded at once. With TLS the processes were new. I did not profile those seconds after the [cold loads](cold-loads.md) became cheaper.
- At 0.5 keys/s, clients got 750,000 edit messages per second, against 420,000 at 5 keys/s. A slow typist's room rarely has two entries in one tick, so batching cannot reduce them.
