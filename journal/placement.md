# Placement that comes to rest

## Problem

Placement must even out replicas, ownership and load, yet make no move in a steady cluster, because each handover delays a shard's edits. Load is
reported every 2 s and is noisy.

## Design

- **It writes plans only.** Owners execute them, so a wrong or duplicate planner costs moves and never data. That is why ZooKeeper's leader can run it without a lock.
- **Count and load move different shards.** Hot shards move only for load, the others only for count. A single cost that adds both was rejected on paper: one
  room of 1,500 edits/s would push most quiet shards off its owner whenever people start typing, and back when they stop.
- **A failover is accepted into the plan.** Otherwise a restarted node would be asked for all its shards at once. It gets them back through the ordinary
  balancing, after 10 s, at 8 a second.
- **Silence is measured on the coordinator's clock**, from the change of a status record's version, and only while the coordinators have a quorum. Otherwise their own
  outage would look like the loss of every sequencer.

## Hysteresis

The test: 12 modelled sequencers, 256 shards of 50 to 300 edits/s, ten rooms of 1,500, each report off by up to 30%. After 300 s, count the plan changes of the next 150 s.
One seed.

| Rule | Changes in the first 300 s | In the next 150 s |
|---|---|---|
| Smoothed load; a move must leave the destination under 85% of the source's load; 60 s before a shard moves again | 70 | 4 |
| Also: a shard becomes hot at 100 edits/s, and stays hot down to 50 | 57 | 2 |
| Also: rebalancing starts at 75%, and once started continues to 90% | not recorded | 0 |

The wrong guess was that one margin is hysteresis. It is a threshold: balancing stops just under it, and noise then crosses it. With the last rule the busiest
node ends below 1.2 times the mean load.

## The limits in 0.5.0

| Rule | Limit |
|---|---|
| Each shard has three replicas, in distinct zones where there are enough | A move adds the new replica before it drops the old one |
| Repairs come before drains, and drains before balance | 64 copies at a time, 8 toward one node |
| Moves toward a degraded node, or one that receives nothing for 15 s, are cancelled | For 30 s, doubling to 4 minutes, the latter gets only the repairs and drains that no other node can take |
| Replica counts are even, as far as zones allow | Within 2, or 5% |
| Ownership of quiet shards is spread by count | 8 handovers a second |
| Shards above 100 edits/s are spread by load, once a node has 500 | A move must cut a quarter off that load; a shard moves once a minute at most |
| Few moves while a sequencer is expected back | Until it is replaced, or has been up for 10 s, only to a node with under 60% of the source's load or shard count |

## On real processes

Four sequencers with 256 small shards, on one shared machine, under a room of 300 typists and about 140 other keystrokes/s. Draining one node (192 replicas) took
14 s, and it had its share back within 25 s of activation. Removing a killed node (194 replicas) took 18 s. Both times include the command's own check of the nodes,
and the promise checker passed.

The first `force-recover` after two of three sequencers were killed recovered only 170 of 256 shards. The survivor still reported the 86 that it owned, because an owner
without a quorum keeps trying, and the model in the tests did not. A shard now counts as served only if a majority of its replicas is healthy too.
