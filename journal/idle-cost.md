# The cost of an idle cluster

## Problem

Idle coordinators took up to three times the CPU of 0.1.0, on cores that small installations share with the other roles. With 60 sequencers the [leader took half a core](thousand-machines.md), 0.18 of it for placement,
and each sequencer received about 2,100 packets a second of heartbeats.

## Coordinators

The figures are thread CPU times from `schedstat`, summed over three coordinators, in ms per second. Three local clusters ran at the same time, for 20 s from 75 s after their start, on a machine with a load average over 100.

| Threads | 0.1.0 | 0.2.0 | Now |
|---|---|---|---|
| [Witnesses](coordinator-disks.md#a-restart-while-another-member-is-down): senders, handlers and the HTTP dispatcher | 0 | 34.7 | 24.3 |
| Placement | 9.5 | 9.6 | 5.4 |
| All | 57.6 | 89.5 | 74.6 |

The witnesses are the whole regression. In its first minute a process interprets their code, which then took 69 ms a second.

| Change | Why it is safe |
|---|---|
| A serving member does not repeat a position that was delivered, and the answer has no body | A change is still sent within 250 ms. A peer that lost its record becomes a witness again only after an election or a write, and both change the position |
| Placement watches the plans, instead of reading all 256 each second | Each round still makes a read that needs a quorum, and plans are written by compare-and-set |
| Replica planning runs only when its input changes | It is a pure function, and the loads are not its input |

The two changes to placement were timed together, without the first. With 60 sequencers and 256 shards, a simulated second of `ModelCluster` took 29 ms of CPU before and 9 ms after, the model included.
The leader's other 0.3 cores on those machines were not profiled; it stores 30 statuses a second.

## Heartbeats

A sequencer of another cell that shares no shard holds none of this node's leases. It now gets two heartbeats a second instead of ten, and is left out of the round trip that measures this node's health and its batch delay.
Such a pair exchanges 8 frames a second instead of 40 (`HeartbeatTest`). By arithmetic, a sequencer of 60 in cells of three sends 134 heartbeats a second instead of 590. A cluster without cells is unchanged,
because all its sequencers judge each other. Links stay open between all pairs, because repairs, witnesses and moves between cells need them at once.

## Not adopted

| Option | Why |
|---|---|
| Witnessing only writes other than statuses | Nearly all idle writes are statuses, so it would remove most of the rest. But a member that loses any acknowledged write stays different from the others |
| A long streaming request for positions | Not built. A half-open connection would hold one of the control server's eight threads forever, and the sender would learn of no loss |
| A new status as placement's proof of a quorum, in place of the read | Built and not committed. It would save about one idle transaction in three. Rounds then ran in another phase, and `returnsShardsToRestartedNodeGradually` saw shards return within the recovery period |
| A longer tick in ZooKeeper | It sets how fast a silent leader is replaced |

## What remains

Coordinators still take 1.3 times the CPU of 0.1.0. In the same runs, idle sequencers took 56, 96 and 100 ms a second (three together), and gateways 33, 47 and 50 (two). Three sequencers are all neighbors, so nothing here changed them, and I did not profile that rise.
