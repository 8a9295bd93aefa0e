# 1,000 machines

## Problem

Two releases had no valid run of this size. The [first attempt](peak-on-real-machines.md#1000-machines) started typing before all clients were open, and its second run was lost. The machine time allowed one cluster
for 25 minutes, of which its start takes 11, so every step was scripted and rehearsed first.

The build was the servers of `f04f6c4` (0.2.0) with only the version number raised, and its load generator with the commit "Prepare the benchmark's leader for hundreds of generators". It sends no presence.
The reports are in `bench/results/cluster`, and the figures in [performance](performance-0.3.0.md#1000-machines).

## The planned layout would have been invalid

The plan had 4 cores per server and 725 generators of one core. I gave 29 such generators their share of the larger run, against 3 sequencers and 40 small gateways, so that each had many peers. One run per row, all at 5 keys/s.

| Share | Sequencers' `--flush-interval` | Generator's priority | Edit messages/s per generator | Machine busy + stolen, % | Lag p99, ms (limit 20) | Worst class p99, ms |
|---|---|---|---|---|---|---|
| 1/725 | 2 ms | Normal | 4,600 | 67 + 25 | 93 | 250 |
| 1/725 | 30 ms | Above the tunnel's | 2,200 | 58 + 4 | 33 | 92 |
| About 1/1,000 | 40 ms | The same | 1,500 | 50 + 2 | 9 | 72 |

The changes within a row were not separated. I had expected the JVM to be the limit, but it took a fifth of the core. The rest is the network's tunnel and the kernel, and steal time rose steeply from about 58% busy.
My reading is that the host charges its own work for each packet to the same core. So the large cluster had 3 cores for most servers, and 2 for half of the generator machines, with one process per core: 1,920 cores instead of 1,780.
The larger run used a flush interval of 50 ms, for a margin at 200 peers, and the fastest shape, which has the fewest messages. Its lag was 4.8 ms, so a shorter interval would probably have been valid too, and faster.

The gateways' [controller](batching-controller.md) cannot find this setting. It watches the queueing delay towards the sequencers, and the congestion was towards the clients.

## What grows with the count of nodes

60 sequencers, 200 gateways and 740 generators ran on 34 machines at 3% of the peak. The generators were starved, 93 to a machine, so that run is invalid and missed the time bounds; it kept the checks of content.

| Part | Measured | Done |
|---|---|---|
| The leader's joins and results | 740 joined, and the merge took seconds | It allowed 1 s to tell every generator the start time, which now grows by 8 ms per generator. Spare generators are refused, and one that hangs holds up no other result |
| `admin init`, 960 shards | 8 s with the start of the nodes; 16 shards and 48 replicas on every sequencer | Nothing |
| `admin status` | 7 s, 340 lines | Nothing |
| Coordinators | The leader takes 0.4 to 0.5 cores, with or without load; 0.18 of it is placement. 38 MB of live heap. 80 requests timed out while all sequencers first started | Nothing |
| Probes and heartbeats between all pairs | Idle, a sequencer receives about 5,000 packets/s and a gateway 1,000. With 40 gateways a sequencer receives 2,700. Under five times the peak it receives 10,600 | Since these runs, probes [stay mostly within a cell](judging-nodes.md#the-rule-in-050). The heartbeats, about 2,100 of those packets, still go to all sequencers |
| The `witnesses` table | Every sequencer read all records when one stopped. A model gave 0.3 s for 300 sequencers and 11 s for 999. At 60 the leading coordinator went from 0.44 to 0.50 cores | Below |

### Reading the witnesses

| Option | Verdict |
|---|---|
| Read only the records of the node's replica peers | Unsafe before a link's first request. A process that resumes from a snapshot has forgotten the peers that it gained since, and those are its witnesses |
| After a lost link, read only if the peer is a witness, or no link to a witness is left (chosen) | A rollback breaks every link, so it still causes a read. When an owner stops, the two others of its cell read, instead of every sequencer (`WitnessReadTest`) |
| Key the records by the observed node | Two records per handshake, but a new stored format, and a write per peer. Not built |

A sequencer that returns still makes every other read the whole table once, in the link's handshake. That is no longer during the failover. This change came after the runs.

## The runs

| Step | Seconds |
|---|---|
| Starting 1,000 machines; all came up | 649 |
| Copying the build, creating the cluster, and the preload | 171 |
| Of that, 2,002,000 documents with 3.7 billion characters through 40 gateways | 17 |
| The peak: from the leader's start until all 400,000 clients were open, and until the report | 47, 172 |
| Restarting the sequencers with the longer interval, and adding 160 gateways | 32 |
| Five times the peak, with 1,000,000 clients | 55, 215 |

The cluster took 731 core-hours, and the rehearsals 36. The ten slowest generator machines, by a fixed computation that took 1.6 to 5.9 s, were left out. A gateway machine was cut off by a packet filter on that machine, for all of Lattice's
ports in both directions, because a partition by the network's configuration can take half a minute to reach 1,000 machines.

| Median machine, seconds 4 to 29 | The peak | Five times the peak |
|---|---|---|
| Gateway: packets/s in and out | 45,200 | 21,000 |
| Gateway: busy cores, and those of its process | 2.2, 0.37 | 1.5, 0.26 |
| Sequencer: packets/s | 14,500 | 19,200 |
| Sequencer: busy cores, and those of its process | 1.4, 0.48 | 1.8, 0.58 |
| All sequencer and gateway processes, cores | 44 | 88 |
| Server machines that lost over half a core to their host | 5 of 100 | 6 of 260 |

### The peak broke promise 5

The small class had a p99 of 204.8 ms with the warm-up, and 197 ms without. It is not the start: a typical second had 170 ms. The bare round trip was 14 ms at the median and about 65 ms at p99 in a typical second, and a keystroke makes three.
The gateway machines were at the 45,000 packets/s where this network [has always saturated](batching-controller.md), while their processes used a tenth of the cores and 93% of commits took under 20 ms.

The same build and 40 gateways had kept the promise three times, with a p99 of 86 to 113 ms and a bare round trip of 6 ms, and 27 to 38 at p99. Three things differed, and this run does not separate them.

- Each gateway's tunnel had about 790 peers instead of 68, and batches only per peer.
- The cluster had 20 cells instead of 4. Two gateways per cell would have doubled the load of the survivor of a fault, so I put four in each of ten cells. The other half of the documents had no routing, and every gateway had 60 links instead of 12.
- Two sequencer machines, which lost 0.6 and 1.05 cores to their hosts, were evicted twice each.

I did not repeat it: a small cluster has neither the peers nor the cells. The second run shows one remedy on the same machines, which is fewer packets per gateway. Its bare round trip was 3.8 ms, and 23 at p99.

### Five times the peak kept all five, narrowly

Its p99 was 189 ms, where the rehearsal had 72. About a quarter of the commits took over 50 ms, so the flush interval is probably the largest part. The worst 10 s had 225 ms. After the owner was killed, single seconds were over 200 ms for 15 s,
while it restarted and shards moved back. One sequencer and one gateway were evicted without a fault; the gateway's 5,000 clients moved without a lost connection.

In both runs the longest pause, 5.6 and 5.8 s, was that of clients of the gateway that was cut off. The target is 3 s.
