# Evictions in a cell that is short of a node

## Problem

At [the three-site peak](three-site-peak.md#the-lost-site-and-single-faults), edits waited up to 16.4 s with a site down, and 12.3 s after a partition. The sequencers' logs and 5 s samples show four mechanisms.

| Mechanism | Evidence |
|---|---|
| The cap of a third counted only live nodes, and allowed one of two | In one cell, two survivors with 30 and 56 shards committed in 41 to 62 ms, and were a third idle. The first was evicted. The other then had 18,000 edits/s, and was 5 to 19% idle |
| The only owner is compared with its idle peer, which it then displaces | All 86 shards changed owners ten times in three minutes. Each move loaded 5,200 documents, at about 1,000 a second. The waits of 16.4 s fall in the moves that were 9 to 11 s apart |
| A node that has just returned counted as capacity | After the partition, one node had all 86 shards and 8,900 documents, and was evicted. 84 went to a node whose own eviction had just ended. Their loads took over 10 s |
| Placement accepted no failover to a recovering node | The plan kept the evicted owner. 21 and 34 shards went back within 5 s of arriving |

[The eviction cost](eviction-cost.md) did not stop this. It blames a takeover only for 8 s, and the backlog of conflict checks, with its garbage, came 10 to 20 s after one. By reading, it also took a mean delay of 1.5 s for silence, which passes any cost.

## Options

| Option | Verdict |
|---|---|
| No eviction while a node is missing | Rejected on paper. It misses the returning node, and leaves a starved node its shards. An idle cell can also afford a second eviction, which `stalling-owner` requires |
| Each claimant judges its own CPU use | Rejected on paper. Those processes used under half of their cores while the machines were two thirds busy, and machines are shared in tests |
| Compare the nodes' edit rates | Rejected on paper. One hot room makes a complete cell uneven |
| A longer attribution in `EvictionCost` | Not tried. It learns only from a takeover that has already done the damage |
| **A busy cell counts lost, degraded and returning nodes toward the third that it can spare** | Chosen (`CellLoad`). Shard records and commit indexes tell every judge the same, with no new message |

- A cell is *busy* from 2,000 commits a second and core, up to four cores. One pinned core was half used by 2,250 edits/s, and the real machines' four were nearly full at 18,000. Below that rate nothing changes.
- A node is *returning* while it owns under two thirds of the mean shard count.
- Once the third is used up, and for 20 s afterwards, a further eviction needs a mean delay of 500 ms, or silence. A process that runs for 30 ms of every 930 has about 850.
- A responsive node is reported with at most 1,499 ms, and placement accepts a failover to any healthy replica. Each has a unit test, and neither was measured by itself.

The cost: in a busy cell, a second machine that becomes moderately slow keeps its work until the first is back. A node so overloaded that its probes take 500 ms is still evicted once.

## On real processes: no proof of a gain

One cell on three local sites, 15 ms apart. Each sequencer shared one core with three or four busy loops, and everything else ran on three cores. The owner's zone was cut and healed. "Before" is `d5e15733`.
Nearly all runs were invalid for the lag of generators or relays, and there are fewer than three pairs of each workload. The longest pause is at least 5.7 s in any build, the time in which idle clients notice a cut.

| Keystrokes/s, and the cut | Evictions within 30 s of the return: before; after | Longest pause, s: before; after |
|---|---|---|
| 5,900, for 70 s | 2; 0 | 5.8; 5.9 |
| 6,400, for 25 s | 1; 0 | **13.6**; 6.1 |
| The same, another seed | 0; 0 | 6.5; 6.0 |
| 4,600 in single-typist documents, for 35 s | 0; 0 | 5.8; 5.8 |

The old build also evicted all three nodes within 23 s of a return, in a run at 8,400 with one busy loop. In three of four runs, the new one evicted a node about 45 s after the return, when the cell was complete.

**The 13.6 s are not to this change's credit.** A node of the complete cell was evicted 2.4 s before the cut, so one survivor took over every shard. The new build can do the same. The alternating evictions of two survivors did not appear here, and the simulator shows their first step.

Not built: making conflict checks, copies and loads yield further to commits.

## Wrong guesses

- I first ended the protection as soon as the returning node had two thirds. In `ShortCellTest`, the loaded node was evicted at that moment, since a report outlives its cause by 6 s.
- A node that was cut off saw no commits, took the cell for idle, and alone called its peer degraded. It now keeps its last rate.
- I expected pauses that grow with the shard count to reproduce the evictions in the simulator. With two live nodes they do not, because the peer's commit latency includes its round trip to the paused node. A starved survivor of two is not evicted for the same reason, before this change or after.
  The tests use a delay toward the gateways that grows with the shard count.

