# Replicas on a ring

## Problem

At the peak, a commit took 20 ms on nine sequencers, against 5 to 6 ms on three that carried a quarter of it. Replica sets were spread over all nodes, so that a failed node's shards
would fail over to all the others. Each group commit then sent a packet to eight peers and received eight answers, and each answer caused writes to gateways. On 24 nodes it would be 23.

## Options

One run of `peak` each, on 9 × 3 sequencer cores. Means over the sequencers.

| Peers per node | Mean commit | Bare round trip between sequencers | TCP segments sent per second | Other changes in that run |
|---|---|---|---|---|
| 8: any three nodes | 20.5 ms | 6.2 ms | 42,800 | |
| 2: three fixed groups | 9.8 ms | 3.6 ms | 33,600 | A fixed young generation; gateways polled every 5 ms |
| 4: three adjacent nodes of a ring | 13.6 ms; 12.8 to 15.0 in later runs | 4.2 ms | 44,500 | A fixed young generation; two gateways per machine |

The ring was not measured by itself. The young generation removed pauses worth 4% of the time, which cannot explain 7 ms of a mean. The ring's run did not send fewer segments: its shorter commits
let it flush 240 times a second instead of 169.

Fixed groups commit fastest, but a failure adds half to the load of two nodes, and load can never leave its group. On a ring a failure adds a third to two nodes and a sixth to two more, and ownership can
move around it. That cost is real: after a failover at the peak, the neighbors' machines were saturated, and a killed owner's rooms paused for 0.76 and 1.3 s.

## Choice

`InitialLayout` uses the ring if every three adjacent nodes span as many zones as possible, and any three nodes otherwise. Mixing the two per shard left counts uneven with zones of 3, 2 and 1 nodes.

The first version ordered the ring by name. A rolling restart also goes by name, so every stopping node had a neighbor that was too young to take busy shards. The order is now pseudorandom.

Repairs and added nodes still choose by replica count alone, so a cluster drifts toward the old layout as its nodes are replaced. Restoring the ring would copy data only for latency, and is not built.
