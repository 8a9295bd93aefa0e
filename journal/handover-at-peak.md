# Handovers and failovers at peak load

## Problem

At peak a sequencer owns about 25 shards, 450 active documents and 45,000 subscriptions, mostly idle. On real machines a killed owner paused edits for 1 to 2 s,
each planned move held its shard for up to 1 s, and a rolling restart broke promise 5.

## Method

A tenth of `peak` (39,000 connections, 5,900 keystrokes/s, one room of 300) on 3 sequencers, 4 gateways and 3 generators, which shared 8 cores of a busy machine (JDK 25, no warm-up).
The kernel had no `netem`, so a patched `NettyLink` delayed each read by 6 ms; clients and ZooKeeper had no delay. Temporary log lines timed each step. **Every figure is one run,
and runs of one build differ by up to a third,** so the traces say more than the totals.

## What each step cost

| Step | Before | Change | After |
|---|---|---|---|
| Pre-vote | Replicas notice a failure up to a tick apart, and a refused claimant waited up to two ticks | The voter answers again when its lease expires | No wait; shown in a simulated test only |
| Takeover | The owner fenced each replica, then probed it with the same message | The fence reply answers the probe | One round trip and one fsync fewer |
| Resubscription | Epoch confirmation, then a request for the missed entries | `Subscribe` carries the gateway's position | Two round trips fewer |
| Idle subscriptions | All at once: a read each, ahead of the active documents | Deferred by 0.3 to 1.8 s; their reads have a queue of their own | |
| `RESET` | A socket write to every client of the shard | Only to connections that have sent an edit | |
| Loading a room | 57 to 400 ms, after the first resent edit arrived | Starts at the subscription, from a standby version that followers refresh every 500 ms | 4 to 41 ms in a handover; in a failover, 91 and 166 ms behind large loads, then 29 and 88 ms in the queue for small ones |

| Build | Longest pause, ms: SIGTERM | Killed | Paused |
|---|---|---|---|
| `1e522e5` | 937 | 768 | 2,611 |
| With the takeover, resubscription, deferral and `RESET` changes | 768 | 722 | 2,335 |
| Also with standby versions | 563 | 548 | 2,591 |
| `605cc41` | 643 | 550 | 2,611 |

A pause did not improve here. After 1.5 s of detection the room's clients hold up to 8 edits each, and that backlog took about 0.7 s to drain on the saturated cores.
The separate queue for idle reads gained nothing measurable (417 to 612 ms against 466 to 584 ms in three kills each), with a warm page cache. It stays because it bounds what slow reads can cost.
In a later run, a kill that moved 160 shards to two freshly restarted nodes paused edits for 1,080 ms.

Deferral must not delay an edit, so a client's edit, presence or open ends it, and for 4 s the new owner tells every gateway which documents have changed. The simulator, run with every
subscription counted as idle, found the case that I had dismissed: a commit that the old owner never delivered. Inherited commits are now reported too.

Preparing the successor with a new message before each handover was not built. Standby versions also cover failovers, and need no protocol.

## Rolling restarts

Three sequencers restarted back to back, so that the last one handed nearly all shards to two cold JVMs.

| Pace of a stopping node | Longest pause, ms | Worst 10 s: hot, medium, small |
|---|---|---|
| 16 shards a tick (`1e522e5`) | 1,475 | 957, 778, 773 |
| Over one second, by count | 2,990 | 937, 2,058, 2,243 |
| By load, over up to 3.5 s; two runs | 589 and 799 | 233, 169, 218 and 627, 262, 315 |

Pacing by count was the wrong guess: the successors' limit is edits and documents, not shards. None of these cold runs kept promise 5.

A rolling restart on real machines then showed two more causes. Neither fix was measured there by itself.

- A stopping node gave rooms to the neighbor that had rejoined seconds earlier, and they stalled for 1.5 s. Shards of 500 entries/s now avoid a node that has been up for under 18 s.
- Placement made about 2.5 moves a second, evening out loads that the next restart upset again. While a node is expected back, it now corrects only imbalances below 0.6. In the model of
  [placement](placement.md), that cut the moves of a rolling restart from 509 to 219, and those of one 40 s outage from 25 to 0.

## On four shared cores

`bench rolling-restart --scale 0.5` of `9dc44f6c`, with all nine nodes on four cores (one run), failed promise 5. Coordinators and gateways stayed under 90 ms. The 2 s after each sequencer's SIGTERM had a p99 of 307, 158 and 405 ms.
While that node warmed up on the same cores and commits went through the coordinators, the median rose from 14 to 48 ms. I did not separate the handover's steps from that competition.

## Draining

`admin drain` of one of four sequencers, with 30,000 stored documents of real lengths under 2,000 edits/s: the worst p99 of 2 s was 188 ms at `1e522e5` and 118 ms afterwards, against 32 ms at rest.
The drain took 21 s instead of 15, because planned changes now start at a random time within a second. A single shard of a gigabyte was not measured again.
