# The peak on real machines: what broke at each size

The machines are small virtual machines whose traffic runs through a user-space tunnel on their own cores, so a packet costs far more
than on a real network. Reports are in `results-0.1.0/cluster`, and those up to release 0.1.0 in its directory `0.1.0`.

| Layout | Coordinators | Sequencers | Gateway machines | Server cores |
|---|---|---|---|---|
| A | 3 × 1 core | 9 × 3 | 40 × 2 | 110 |
| B | 3 × 1 | 9 × 3 | 20 × 4, two gateways each | 110 |
| C | 3 × 2 | 12 × 4 | 40 × 4 | 214 |
| D | 3 × 1 | 9 × 3 | 40 × 4 | 190 |
| E | 3 × 1 | 15 × 4 | 40 × 4 | 223 |

## A tenth of the peak (15 machines)

It passed at the first attempt, with p99 62 ms. Cutting the power of every machine then lost no edit, but found a defect that no
simulation could: the former ZooKeeper leader had no readable snapshot. A new leader takes a snapshot without a sync, and when no transaction
has happened since the last one it overwrites that file in place. One such coordinator is repaired from the others; two would have needed an operator.
`DurableSnapshotLog` now syncs and renames every snapshot. A unit test shows the rename; the power cut of all machines was not repeated.

## The peak: packets, not CPU

The first full run (layout A) passed every promise with p99 156 ms, against a target of 50. Lattice's processes used 18 cores of 110, but each
gateway machine was busy 1.3 of its 2 cores, and the host counted it as saturated.

| Guess | Test | Result |
|---|---|---|
| The gateways' event loops are the limit | Process CPU | Wrong: 0.28 cores each |
| The network adds the latency | A bare TCP handshake between machines during a run | Right: p50 17–25 ms and p95 59–71 ms to a gateway in layout A, against 3 ms between idle machines. A keystroke makes three round trips |
| Fewer, larger machines let the tunnel batch | Layout B: two gateways per 4-core machine, 16 generator machines | Handshake p50 7–17 ms, p95 14–34 ms |
| Fewer packets help | Layout B, with the commit tick at 24 ms and extended to rooms of 8 clients and 48 edits/s, and a flush interval of 6 ms | p99 124 ms |
| The same without the longer intervals | Layout B, extended tick at 15 ms, flush interval 2 ms | p99 184 ms, in a run that was invalid because opens were still queued |

These are single runs that change several things at once, so they do not say what each change gains by itself. The extended tick became the default on
arithmetic: rooms of 5 to 100 typists have only one or two readers on each of 40 gateways, so the gateway's own batching, which depends on its reader count, never applied to them,
and they caused more than half of all socket writes. The longer intervals stayed options, because on a fast network they only add latency.

## An open storm that never ended

Two runs that opened 14,000 to 16,000 documents a second never recovered: 300,000 clients stayed offline, while established editors carried on. I first took
the earlier of the two for JIT warm-up and discarded it. The second had counters: one gateway had started 66,278 snapshot loads and sent 20,443 snapshots. Its queue of
loads had grown past the client's 5.5 s silence timeout, so each load reached the front just as its client left to queue again elsewhere.

| Option | Verdict |
|---|---|
| Refuse an open that has waited 2 s | Not built: 300,000 clients would reconnect every few seconds |
| Serve the newest open first | Not built: unfair, and the same churn |
| Tell a waiting client that it is queued, and refuse it at 20 s, before a load starts and well before the client's own 30 s | Chosen (`QUEUED`) |

At 16,000 opens a second, one gateway then started 10,014 loads and sent 10,350 snapshots, and the backlog drained, with the longest open at 10 s after the warm-up.
Nine 3-core sequencers serve about 7,000 to 8,000 cold opens a second.

## Faults at the peak

No edit was lost, duplicated or reordered, and every pause was under 10 s. Promise 5 failed between the faults, for two reasons that the logs show.

- Ten seconds after a sequencer restarted, placement gave it the shard with the largest load first: a room of 300. On uncompiled code and a saturated machine that room stalled for 4 s; the
  same happened after the power loss. A restarted node now gets only shards under 500 edits/s for 30 s.
- Each failover unbalances the load, and placement then moves one shard a second for half a minute. At the peak each move holds that shard's 230 edits/s for up to a second. See
  [handover-at-peak](handover-at-peak.md) for the fixes.

Detection takes the same 1.5 s as on an idle cluster. The rest of the 3 to 5.6 s was not profiled; 45,000 subscriptions and 450 active documents move at once, onto machines that are already saturated.

## A rolling restart ran gateways out of file descriptors

In the first rolling restart at the peak, gateways logged `Too many open files` throughout, and the generators had not finished two minutes after typing stopped. I released the
machines before fetching their results, so that run has no latency figures.

| Guess | Change | Result |
|---|---|---|
| The Java client funnels: after a failed attempt it tried the next gateway in the list, and several adjacent ones were down | Each client has its own stride through the list; the SDK already shuffled it | Not enough. In layout C, with the gateways still on the old code, the last nine to restart ran out of descriptors |
| An even spread is enough to overflow: each restart adds to every gateway that has yet to restart, so the last ones hold over twice the mean | A gateway closes new connections at 95% of its limit on open files | No gateway ran out, and the longest pause fell from 63 s to 10.7 s. Not enough: p99 was 232 ms, on machines that were noisier than before |

The overflow did more than refuse clients. From the moment that shards were handed back to a restarted sequencer, some edits waited for up to 63 s, which broke promise 4. The likely cause is that a gateway
without a free descriptor cannot open its link to that sequencer; the stall ended when the last such gateway restarted.

With the slow start, and in layout C, the faults at the peak passed all five promises.

## A leak that the soak hinted at

The soak's gateway heap grew steadily, and the first guess was uncollected garbage and caches filling. Sampling the live heap under 1,000 opens a second disproved it: 44, 64, 76, 88, 99, 112 and 123 MiB at
intervals of 40 s. A class histogram showed 16,439 document streams for 3,114 open documents. The heartbeat timer renewed itself without readers. After the fix the same samples were 34, 47 and 48 MiB.

## A million connections

Layout C held 999,868 connections on 80 gateways at the peak's keystroke rate, and every safety check passed. Keystrokes of the first seconds waited up to 18 s, and p99 afterwards was 333 ms. The generators, three to a
4-core machine, lagged by up to 6 s themselves, so the run is invalid and does not say how much of that is the servers'.

## After 0.1.0: where the packets go

A gateway at the peak makes about 17,600 socket writes a second, and receives as many acknowledgements. Each is a packet through the tunnel's single thread, which took 0.5 to 0.8 cores, more than the gateway itself.
I had expected that routing a document's clients to a few gateways would cut them. The counts say otherwise: most writes go to clients, one for each reader and tick, wherever that reader is connected.

Each row is one run against one other, on machines whose noise is as large as most of the differences.

| Option | Result | Kept |
|---|---|---|
| Replicas on a [ring](replica-ring.md), and a [fixed young generation](jvm-settings.md) | Layout A: p99 174 to 138 ms, with fixed groups instead of the ring | Yes |
| Pacing the writes of an owner to each gateway (`c830847`, removed by `2790f0c`) | A sequencer sent 32,900 segments a second instead of 42,800. No gain in latency | No |
| That, with a commit tick of 22 ms and a longer gateway flush interval | Layout B: 125 against 127 ms | No |
| Gateways that poll every 5 ms | No fewer packets | As an option |
| CUBIC instead of BBR | A quarter of the peak: 69 against 92 ms, within the noise | No: it is a setting of the machine |
| ZGC | A quarter of the peak: 311 ms | No |
| A flush interval that grows when the network is congested | Not built | |

Three runs of `901954f` on layout B then gave 712, 139 and 109 ms. In the first, one gateway machine's tunnel saturated, and its 5% of the clients waited for seconds. Nothing moves clients off a gateway that is slow but answers.

## Rolling restarts need spare sequencers

After [the changes to moves](rolling-restart.md), no rolling restart lost a connection, and the longest pause fell from 10.7 s to 3.4 s in layout B and 1.5 s in D. Both still broke promise 5.

| Layout | Worst 10 s | Cause |
|---|---|---|
| B | 1,096 ms | A stopping sequencer handed rooms to a neighbor that had rejoined seconds before (fixed, [handover-at-peak](handover-at-peak.md)). Other spikes hit 2 to 5% of the clients of every class. My unproven guess is a gateway's warm-up, which starves the other gateway on its machine |
| D | 727 ms | With nine sequencers, the neighbors of a stopped one saturate |
| E | 108 ms | Invalid: I overwrote 22 of the 40 result files before fetching them |
| E, `8bb5f7e` | 321 ms | Not the restarts: p99 was as high before them, and fell to 75 ms while one gateway was down. Its host took 1.7 of its cores (steal time), and its bare round trip was 59 ms at the median. A second machine was nearly as slow |
| The same, with clients on the other 38 gateways | 108 ms | Passed |

The last run changes the machines, not the product, so the one before it stands as a finding: a slow gateway breaks promise 5, as it did in layout B. A client cannot tell a slow gateway from a slow link or owner
without measuring a second gateway. A gateway could compare its round trips to all sequencers with those of its peers, and send `MOVE`. That is not built.

## Growth to 24 sequencers

The first start of 24 sequencers never finished. Their TLS handshakes kept the one-core coordinators too busy to answer, and each timeout caused another handshake; see [coordinator-client](coordinator-client.md).
Throughput then grew in proportion, but p99 at the same load per node rose from 28 ms on 3 sequencers to 76 ms on 24. The links between sequencers and gateways grew from 15 to 960.

## 1,000 machines

The plan was to run this once the smaller runs pass. I ran it when the peak and its faults kept the promises, although the 50 ms target was missed and no rolling restart had passed.

The peak ran with p99 101 ms and no lost connection, on 30 sequencers, 110 gateways and 857 generators. It is invalid, because I chose a start time at which 25,912 clients had not opened yet. Three times the server cores of layout B
gained little: the gateways' processes used 21 cores instead of 12.5, and the sequencers' 16.5 instead of 6.8, for smaller batches on 3,300 links. A second run, with 1,000,000 connections, 90,000 keystrokes/s and an owner
and a gateway killed, was interrupted and has no result. The machine time for a repetition was not available.

## What would break next

At ten times the peak I expect these to break, in this order:

1. **Packets from owners to gateways.** Clients pick gateways at random, so each group commit writes to nearly every gateway, and the count grows with sequencers times gateways. Independent cells of about 10 sequencers
   and 40 gateways, with clients routed by document, would keep it at today's level.
2. **Cold opens.** Four million clients returning without a local copy would need minutes.
3. **Failover.** A node's share of subscriptions moves at once onto its four neighbors, which must have the capacity to spare.
