# Slow nodes lose their work

## Problem

Lattice reacted to silence and not to slowness. At the peak's keystroke rate, the host withheld half the CPU of one of nine sequencers. Its mean commit took four times as long as its
peers', the cluster's p99 was 998 ms, and the node ended with more shards than any other. Stopping it by hand gave 125 ms. With SIGSTOP for 900 ms of every 930, an owner or a gateway
passes every timeout, and p99 was still 0.9 to 1.4 s after 40 s. The only related mechanism was a special case: gateways reported a silent owner, and peers relayed the reports to it.

## Design

[judging-nodes](judging-nodes.md) has since replaced the statistic and the cap. The options below were weighed on paper unless they have numbers.

| Question | Chosen | Rejected |
|---|---|---|
| Who decides? | Each role observes the other, and every node judges its own role from the same reports | Placement: every report would be a ZooKeeper write, and the slow machine may hold the leader |
| What travels? | Each observer's list of outliers, which is nearly always empty | Latency vectors: they grow with the square of the gateway count on every sequencer |
| Who times the 2.5 s? | The observers, whose clocks run | The judge: a starved gateway would lose up to two of its 930 ms cycles |
| How does a sequencer lose shards? | Its replicas claim them, through the pre-vote that an expired lease uses. Two must agree | A handover: the slow node would first have to read the verdict from behind its backlog. A claim also covers an owner that no gateway reaches, so the relayed reports were deleted |
| Which statistic? | The worst round trip of the last second, held for 2.5 s | A median misses a node that stalls for 300 ms of each second. One stall shorter than a lease never counts |
| Which commit time? | A journal sync plus a heartbeat's round trip to the median peer | Real commits: a node without shards has none, so it would look cured at once, and the only busy owner would be blamed for a slow network |
| A new outlier while the cap is reached? | It waits | Swapping it in: a room that overwhelms any owner would change owners every 3 s for ever |
| New clients of a degraded gateway? | Refused twice, then served. A proxy gets 503 | Always refusing strands a client that reaches no other gateway. Accepting and moving drags back each client that returns to its first gateway |

## Packet loss

The first version measured only round trips. It never noticed 5% of loss: a cluster link is busy, so the next segment exposes a gap within milliseconds. A lossy owner did little harm for the
same reason. A gateway's client connections are quiet, and wait 200 ms for each retransmission. Each end now reads `TCP_INFO`, and counts retransmissions less the duplicates that its peer
reported, so that a late acknowledgement is not a loss.

## Measurements

One shared machine of 32 cores with a load average of 30 to 105, one run per figure. The conformance test ran in network namespaces with 12 typists in the hot document. Latencies are
from 5 s after the fault starts.

| Fault | p99 with round trips only, ms | With loss counted, ms |
|---|---|---|
| Owner starved | 60 | |
| Follower starved | 23 | |
| Leading coordinator starved | 21 | |
| Owner delayed by 150 ms | 18 | |
| Owner's journal at 300 ms per sync | 34 | |
| Owner loses 5% | 68, and never degraded | 48 |
| Gateway loses 5% | **418, 240**, and never degraded | 28 |
| Gateway starved | 48 | 46, 194 |
| Gateway delayed by 150 ms | 166 | 157, 156 |

Nodes were degraded 2.9 to 3.3 s after their fault began. The last two rows include HTTP edits, which the test's clients send to each gateway in turn, ready or not. In a further
delayed run (p99 159 ms), all 270 deliveries over 140 ms were such edits: 1.3% of the total. No server can speed them up, so the check now counts only typists while a gateway is slow.

| Benchmark | p99 of the hot room without the first 5 s of the fault, ms | Longest pause |
|---|---|---|
| `slow-owner` | 26, 33 | 1.7 s, 2.6 s |
| The same, with the leading coordinator starved too | 36 | 1.7 s |
| `slow-gateway` | 32 | 1.6 s |
| One of two gateways starved behind `deploy/nginx.conf`, 200 clients | 50; a few keystrokes took up to 1.8 s after the 5 s | 6.4 s |
| `slow-replica`, nothing left out | 24 | 186 ms |

Both `slow-owner` runs failed on the figure that includes the warm-up (993 and 358 ms), before the fault began; the second had cold JVMs and 55 ms of generator lag in its first 2 s.

No node was degraded while nine nodes shared four cores under `overload --scale 0.4` (p99 600 ms) and a room of 1,200 typists (the generator saturated too). 18,000 simulator seeds passed.

## Wrong guesses

- Round trips would show loss. See above.
- A gateway could act on a report at its next tick. A starved one runs its timers, then reads its sockets, and is stopped before the next tick, which by calculation costs a cycle: 4.7 s instead of 3.7.
  It now judges as a changed report arrives.
- A node would be forgiven after as long as the longest probation. Unrelated faults minutes apart then add up; two minutes are enough for its load to have returned.

## Not measured

A sequencer that is slow because its own documents saturate it, and any cluster of separate machines. The rule cannot tell that load from a bad machine, and relies on the cap and the doubling.
