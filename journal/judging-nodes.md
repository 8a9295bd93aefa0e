# Judging nodes by their slow samples

This replaces the detection in [degraded-nodes](degraded-nodes.md). How a degraded node loses its work is unchanged. [The rule](#the-rule-in-050) is below.

## Problem

All of it was reproduced on `f04f6c4`.

- The detector asked for 2.5 s of slowness without a break. An owner or gateway that stopped for 500 ms of every 3 s never met that, although it delayed a sixth of its edits. Its users had a p99 of 500 ms for as
  long as it lasted, without a log line. The latency histograms started inside the stalled process, and showed 10 ms.
- A recovered sequencer on probation held its cell's only eviction. The next slow one kept its shards and inherited more: a p99 of 1 s, for up to 640 s.
- A slow gateway finds every sequencer slow, and so reports none. With two gateways, that was a vote against every eviction.
- Every gateway probed every sequencer, at 18 messages/s per pair: 216,000/s for 200 gateways and 60 sequencers.
- Two monitors mirrored each other.

## The statistic

| Option | Result |
|---|---|
| The plain share of slow samples | Rejected on paper. Three stalls of 250 ms and one of 750 ms have about the same share, and an eviction after a single stall only costs |
| Slow samples in three separate seconds of 12, with three times the peers' delay over that span | **Chosen.** The span is 2 s for constant slowness and 10 s for the rarest stalls, so one rule has both reaction times |
| The same, compared over the whole window | Rejected on paper. Two pauses of the peers during a warm-up would double the time to evict a starved node |
| Also a least total delay of 600 ms | A third fewer evictions under heavy-tailed noise (below), for one more constant. Not kept |
| Probes every 200 to 250 ms, as before | A stall of 250 ms can fall between two, and with a period of 5 s it does so every time. At 125 ms it always delays one by over 100 ms |
| A sequencer's sync plus its peers' round trip, each the worst of a second | One collection of 60 ms could count three times, in two seconds. A sample is now the highest of the latest values |

A throwaway Monte Carlo model ran the real detector with three observers and ten nodes. Each node paused with Pareto durations, scaled to a round trip's p99 of 40 ms. 120 node-hours per cell of the table:

| Tail exponent of the round trip | Evictions per node-hour | With the least total delay |
|---|---|---|
| 3 | 0.008 | 0 |
| 2 | 0.04 | 0.025 |
| 1.5 | 0.23 | 0.16 |

So a machine that really pauses for over 100 ms three times in 12 s can be evicted, whatever its p99. No rule that must act on the third stall of 250 ms can wholly avoid that. With the noise, such stalls were
reported 10.2 to 10.3 s after the first, in 1,000 runs of 1,000.

Edits are timed from the gateway's submit to the owner's entry, one per document and second. They catch an owner whose commits are slow while its probes are fast. Stalls are caught by the probes, which are more frequent.
The gain of the edits alone is shown only by a unit test.

## Packet loss

The plan was that slow samples would cover loss, and that TCP's counters could go. The conformance test dropped 5% of one gateway's packets, with 12 typists in the hot document. The three variants ran at the same time, on a machine with a load
average of 50 to 95.

| Samples | Eviction after | Faults with a p99 under 200 ms from 5 s |
|---|---|---|
| Round trips only | 4.3 to 13.5 s | 5 of 8. On a quieter machine 5 of 5, and 3 of 4 with busier links |
| Also the gateway's own round trips, in its replies | Not recorded | 5 of 9 |
| Also 200 ms while TCP loses over one segment in 40 | 2.5 to 3.5 s | 6 of 6 |

A link repairs most losses as soon as its next segment exposes them, while a quiet client connection waits 200 ms. So the counters stay, as a source of samples. `LossMeter` and its window are gone. A quiet connection for probes would
also show loss, but eight probes a second meet a 5% loss only every 2.5 s.

## The cap

Candidates are ranked by their mean delay of the last 6 s, which is 0 on probation. A degraded node that is still slow yields only to twice its delay, or two slow nodes would alternate.

The earlier design let a new outlier wait, because a room that overwhelms any owner would otherwise circulate every 3 s. Such a node recovers as soon as it has lost its work, and a broken one does not. So only a node that recovered at once
may not displace another until its own probation would have ended. In `DegradedNodesTest`, the room moves at most 16 times in 600 s, and a fault that alternates between two nodes every 20 s is always followed.

Degraded nodes are left out of the peers' median. Otherwise the second slow node of three would be the median itself, and an idle node would make its overloaded peers look slow.

## Probes within cells

Frames per second between the gateways and sequencers of an idle simulated cluster, with 3 sequencers and 10 gateways of one event loop per cell. The earlier figure is 18 per pair, by calculation.

| Cells | 1 | 2 | 4 | 8 | 20 |
|---|---|---|---|---|---|
| Before | 540 | 2,160 | 8,640 | 34,560 | 216,000 |
| Now | 961 | 2,513 | 5,122 | 10,628 | 29,448 |

Small clusters pay for the shorter interval. The remaining quadratic term is one keepalive per idle link every 5 s, without which a link to a machine that lost power would stay half open.

## Measurements

The conformance test, one run, 12 typists, a load average of 40 to 110. "Mixed" had nodes of both roles on 0.2.0 and on this release, at feature level 2.

| Fault | Eviction after, s | p99 from 5 s (stalls: 15 s), ms | Mixed: s, and ms |
|---|---|---|---|
| Owner stalls for 250 ms of every 5 s | 10.2 | 45 | |
| Gateway stalls likewise | 10.4 | 30 | |
| Owner starved | 2.2 | 38 | 3.0 and 4.7; 25 and 24 |
| Gateway starved | 2.2 | 46 | 2.9; 20 |
| Owner delayed by 150 ms | 2.5 | 40 | 3.2; 40 |
| Gateway delayed by 150 ms | 2.5 | 56 | 3.2 and 3.4; 29 and 34 |
| Owner's journal at 300 ms per sync | 2.4 | 19 | 3.1; 53 |
| Gateway loses 5% | 3.1 | 20 | |

No healthy node was evicted in either run. Observers on 0.2.0 do not report stalls, so these count only once most observers are upgraded.

## Wrong guesses

- Round trips would never show loss, as the earlier entry says. With this statistic they do, but too late.
- Silence would make an outlier of either role. A paused gateway read those reports as it resumed, and sent away the clients that had stayed. Only sequencers are reported for silence now.
- "If every node is slow, no sample counts" would always be right. With one sequencer of three delayed and another starved, the third's commits are slow too, and the starved one kept its shards. The rule now only prevents a first eviction.
- An outage would count as one slow second. The 1.5 s before a node counts as silent were two, so one earlier pause of 300 ms and then an outage evicted a gateway. A slow sample now covers the whole time of its probe.

## The rule in 0.5.0

| Step | Rule | Class |
|---|---|---|
| Sample | Every 125 ms, the highest of: a probe's round trip; a sequencer's journal sync, and its round trip to a typical peer; 200 ms while TCP loses over one segment in 40. Once a second, also the median latency of the edits, from a gateway's submit to the owner's entry | `ProbedLink`, `CommitLatency` |
| Time edits | One current edit of up to 1 KiB per active document and second. The probes count as one more document, so a single document evicts nobody | `EditTimer` |
| Observe | A sample is *slow* from 100 ms and three times the median of the node's peers. An *outlier* has slow samples in three separate seconds of the last 12, where one stall counts once, and three times its peers' delay over that span. It stays one until 6 s have none. A sequencer that is silent for 1.5 s is one too. If every node is at 100 ms and none is degraded, no sample is slow | `OutlierDetector` |
| Judge | A node is *degraded* when over half of its observers report it. An observer that is degraded or an outlier has no vote. While no gateway has such a majority, one report of a mean delay of 100 ms suffices for a gateway, so that clients leave a single slow link. While a gateway is degraded, such reports from a third of the other gateways suffice for a sequencer. A slow link between two sites thus takes the work from one of them | `HealthMonitor`, `DegradedNodes` |
| Cap | A third of a role in each cell, or one while a healthy peer remains. A node on probation yields to any outlier, and one that is still slow to an outlier with twice its delay. A cell's only gateway has its peers in the other cells | `DegradedNodes` |
| Cost | A node that becomes an outlier 2 to 8 s after a peer's eviction or loss counts as overloaded by it, and stays. A further eviction then needs twice that delay, which halves every 60 s, or a silent node | `EvictionCost` |
| Return | After a probation without reports: 5 s, doubling up to 640 s with each eviction [after its end](bugs/probe-backlog-doubles-probation.md). Two minutes of health reset the length, and a restart ends the probation | `DegradedNodes` |

A cell's sequencers exchange probes with its gateways and with three gateways of other cells, so probes grow linearly with the cluster.
Any other link carries a keepalive every 5 s, or every 400 ms while it is in use but quiet. Each sequencer tells all gateways which of its observed gateways are live, and each observer relays a
cell's verdicts on all its links. Both send only changes.

The other replicas claim a degraded sequencer's shards as if its leases had expired, which needs nothing from it. It remains a replica, and commits wait for the
coordinators instead of it. A degraded gateway fails `/readyz`, and refuses new clients unless they find no other gateway.
It asks clients of active documents to move at once, up to 200 a second per event loop, and all but 20 idle ones only during its second minute as degraded. A sequencer that is lost twice in close succession without a restart gets shards again only after 12 to 48 s.

Coordinators time each other's reports by the same rule (`MemberMonitor`). One that a serving majority finds slow refuses clients, and resigns if it leads, at most every 30 s. It keeps its vote. So do both ends of one slow link.

## Not measured

Separate machines, real noise of virtual machines, and an evenly overloaded cluster outside the simulator.
