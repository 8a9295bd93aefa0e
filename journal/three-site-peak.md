# The three-site peak on real machines

## Questions

One machine holds a quarter of the peak, has no packet limit, and its relays lag at that load. Only more machines can say:

1. Do 40 gateways carry the packets of the whole peak, with TLS and contracts of real length, on 150 server cores? The [last such run](where-the-time-goes.md) preceded the speed work, and stored short texts.
2. How much of the latency is the network's? `bench floor` answers that on the same machines.
3. Do two sites carry the peak alone, and what does the third's return cost?

The smallest cluster that answers them is that layout, with an archiver and enough load machines to stay below their own packet limit.
The first run stores 400,000 contracts, about one per connection, so that its bottleneck is known sooner.

## First cluster

3 coordinators of 1 core, 9 sequencers of 3 in three cells, 40 gateways of 3, an archiver, and 39 or 40 load machines of 4. JDK 25, default settings, seed 300118451, a 15 s warm-up and 40 measured seconds.
These virtual machines send their traffic through a user-space tunnel on their own cores. **Their hosts were overloaded:** they withheld 7 to 16% of the median sequencer's time, 8% of the median gateway's, and up to 66% of single machines'.
I left out the 10 or 11 load machines that lost most, and no server. Each machine sampled `/proc` and its node's metrics every 5 s.

| Run | Worst p50, ms | Worst p99, ms | Lost connections | Cores of sequencers; of gateways | Valid |
|---|---|---|---|---|---|
| [The floor](../bench/results/cluster/three-sites-floor.txt), with a tick of 15 ms | 149 | **371** | | | Yes |
| [`9dc44f6c`](../bench/results/cluster/three-sites-contracts.txt) | 604 | **25,559** | 256,257 | 13.1; 30.5 | No: the generators lagged by 32 ms |
| [Without evictions](../bench/results/cluster/three-sites-contracts-no-evictions.txt), and with ZGC on every other node | 568 | **30,802** | 55,913 | 13.4; 21.3 | No: 53 ms |

**Both runs collapsed,** and broke promise 4 and the time bound of promise 3. No edit was lost, duplicated or reordered. Another attempt ended before typing, when a generator gave up on a creation that was refused for overload.
A relay without a log misses 200 ms on these machines, so they cannot show the target. They did show how the cluster behaves when CPU is short.

- **Packets are no longer the limit.** Without evictions, a gateway moved 25,000 packets/s against 40,600 before the speed work, or 16 per keystroke, and its machine was 40% idle. About 58 MB/s crossed between the sites.
- **The sequencers are.** Their machines were 2 to 29% idle. The event loop took 0.38 cores and waited 0.43 for one, behind read threads that took 0.63, mostly for conflict checks.
- **Overload fed itself.** As commits slowed from 60 to 300 ms, conflict checks took twice the CPU at the same edit rate. After a takeover their replays delayed the documents' loads, and keystrokes waited 20 to 40 s.
- **Reactions widened it.** Cells [evicted their nodes in turn](eviction-cost.md), and gateways [moved all clients](client-moves.md) of a document whose owner was merely slow, at a TLS handshake each.
- **Collections paused a sequencer for 110 ms every 3 s,** because 20 to 35 MB/s survived them. Generational ZGC on five sequencers had pauses under 1 ms, but took 0.3 to 0.5 cores instead of 0.1. Those machines were the least idle, and the one that fell silent was among them. G1 stays.

Storing the 402,000 contracts took 427 s, with the sequencers a quarter busy. The archive was 1.1 s behind at its end.

## Second cluster

The question: with the fixes for those findings, does the peak stay near the floor on such machines, and do two sites carry it alone? One machine can show neither.
The sequencers get 4 cores each, and the gateways are 37, which is again 150 cores.
The servers ran `995dcaa5`. I replaced two sequencer machines beforehand and left out 10 of 52 load machines, for stolen CPU. In the steady run, the hosts still withheld 9% of the median sequencer's and gateway's time, 49% of one sequencer's, and over 50% of four gateways'.

| Run | Worst p50, ms | Worst p99, ms | With the first seconds | Cores of sequencers; of gateways | Valid |
|---|---|---|---|---|---|
| [The peak](../bench/results/cluster/three-sites-fixed.txt) | 179 | **538** | **591** | 9.9; 18.2 | No: the generators lagged by 31 ms |
| [The floor](../bench/results/cluster/three-sites-fixed-floor.txt), two minutes later | 143 | **722** | **558** | | Yes |
| [A site is cut off for 90 of 170 s](../bench/results/cluster/three-sites-lost-site.txt), seed 300118453 | 237 | **840** | **819** | 10.5; 12.7 on two sites | No: 38 ms |

**The collapse is gone, and the target is missed.** The steady run lost no connection and kept promises 1 to 4. Its p99 is below the floor's, whose relays cannot leave a slow machine, and its median is 36 ms above.
The fixes, the fourth core and other hosts came together, so these runs do not separate their gains.

| Stage of a keystroke | Limit, ms | Mean | p99 | Mean on two sites |
|---|---|---|---|---|
| The client's link, both ways | 80 | 101 | 343 | 97 |
| To the owner and back | 0 to 15 | 31 | 191 | 46 |
| Commit | 16 | 48 | 182 | 118 |
| The gateway's batching and writes | 1 | 10 | 87 | 7 |

- The servers used 28.5 of their 150 cores, or 475 µs per keystroke, and their tunnels 26 more. Sequencers were 46% idle. About 67 MB/s crossed between the sites.
- **I was wrong that packets were no longer a limit.** The collapsed runs had sent few because they committed slowly. With quick commits a gateway moved 43,000 packets/s, or 25 per keystroke, which is at this network's knee.
  The commit across sites had used up the gateway's batching delay, so it flushed at every commit.
- Sequencers were evicted four times, instead of 16 or more in turn. One such takeover still read about a million entries from storage.

### The lost site

Nothing was lost, and two sites carried the peak. In the median second, the hot rooms' p99 was 291 ms before the cut, 598 ms on two sites, and 893 ms in the 20 s after the return.

| Figure | Target | Measured |
|---|---|---|
| Longest pause of a typist | 4 s | **7.4 s** |
| Of a reader | 8 s | **10.4 s,** which breaks promise 4 |
| Worst second of the return | 200 ms | **1,987 ms** |

112,000 idle clients noticed the cut after 5.5 s, and reconnected within 5 s. A resume then took 1.8 s at the median, and up to 7.7 s. The return's handovers read 9 million entries from storage in 15 s.

## Third cluster

The questions, which one machine cannot answer for lack of disk, cores and a packet limit:

1. Do nine sequencers store 2 million contracts, and restore them from an archive on S3 within 20 minutes? So far that is extrapolated from 200,000.
2. With that store, does the release's batching keep the gateways below their packet limit, and the peak near the floor?
3. Do the changes to reconnects, takeovers and two-site commits keep promise 4 when a site vanishes for 12 minutes?
4. What do single faults, a rolling restart and agents cost at that peak?

The first needs only the coordinators, the sequencers, an archiver, the archive's storage and two machines that import. Gateways and load machines are added for the others.

The layout was that of the second cluster, with SeaweedFS 4.18 on ten machines as the archive and 44 load machines. Between runs I replaced one sequencer, one gateway and 13 load machines for stolen CPU, after leaving out 12 at the start. The noise moved: in each run, some load machine still lost 33 to 57% of its CPU.
The builds were `28e46b49` with G1 for the first steady run and the lost site, `c0c316fb` for the restore, and otherwise `cae4cb14`. All these runs were valid, and `bench/results/cluster/0.5.0-*` has their reports. Four earlier steady runs [compared collectors](jvm-settings.md#zgc-at-the-three-site-peak); one of them was invalid.

| Figure | Target | Measured | State |
|---|---|---|---|
| p99 with the first seconds | 200 | 397, 371, 333; p50 168, 158, 169 | **Missed** |
| The same for a [bare relay](../docs/contributors/benchmarks.md#the-floor) on those machines | | 209; p50 133 | |
| Cold open of 350,000 characters, p99 | 150 and 4 round trips | 1,060, 978, 937 | **Missed** |
| A site is cut off for 12 minutes: longest pause of a typist; of a reader | 4 s; 8 s | Under 8.7 s at the cut; 16.4 s and 13.8 s ten minutes later | **Missed** |
| p99 of that run; the worst second of the return | 200 | 2,785; 6,390 | **Missed** |
| p99 beside 2,000 agents, on these 150 cores | 200, on 211 cores | 1,249 | **Missed** |
| Longest pause: a sequencer is killed; paused; cut off | 0.5 s; 2 s; 2 s | 2.2 s; 5.0 s; 3.2 s, and 12.3 s just after its return | **Missed** |
| A gateway is cut off: a typist's pause; a reader's | 3 s; 7 s | 3.2 s; 6.6 s | **Missed;** met |
| Worst second of a rolling restart, which covered 14 of 49 nodes | 200 | 4,792 | **Missed** |
| Typing lost with all sites | 10 s | 0.3 s under light load. At the peak, the archive was at most 4.4 s behind | Met |
| Restore of 2 million contracts, from an empty cluster's start | 20 minutes | 9 minutes 17 s | Met |

In the first two steady runs, the servers used 29.5 and 27.2 cores, or 56% and 52% of their machines with the tunnels. The gateways moved 27 and 20 packets per keystroke, and 66 and 73 MB/s crossed between the sites.

### Import and restore

Four machines imported about 2,400 contracts a second, into 12 to 13 GB on each sequencer. The archiver [fell behind](archive.md#the-archivers-compiler) by up to 9 minutes, and its base copies then ran at about 30 MB/s whatever `--max-rate`, with its machine 59% idle. Four threads that each wait a round trip per page would explain that.

I then killed every node under 40 HTTP editors, and deleted the disks. The first restore [filled its temporary directory](bugs/restore-spills-covered-log.md). With that fix it took 557 s from the new nodes' start: 36 s for the cluster, about 4 minutes to check and read the archive of 57 GB, and the rest to write 7,500 documents a second.
Each editor's document was a prefix of its 38,983 acknowledged edits; 58 were missing, the oldest 0.34 s before the kill. The 2,004,040 documents were counted, not compared. The later runs used this restored store.

### The peak

| Stage of a keystroke, mean ms | Limit | Seed 410113 | Seed 410115 | On two sites |
|---|---|---|---|---|
| The client's link, both ways | 80 | 92 | 88 | 91 |
| To the owner and back | 0 to 15 | 24 | 22 | 61 |
| Commit | 16 | 40 | 39 | 96 |
| The gateway's batching and writes | 1 | 9 | 10 | 15 |

**The target is missed by a factor of two,** and the floor itself, at 209 ms, is just over it. The median is 25 to 35 ms above the floor's, which is mostly batching; with less, the gateways would pass this network's packet limit, where seed 410113 already has them (44,000 packets/s).
The tail comes from collections, stolen CPU, and the evictions that follow it. Since no layout can keep promise 5 where the floor does not, I did not search for the smallest.

### The lost site, and single faults

The cut itself kept promise 4 this time: its longest pause was 8.7 s, against 10.4. **But two sites do not carry the peak on these cores.** The hot rooms' p99 in the median second went from 271 to 614 ms, and there were episodes of 3 to 10 s, in which edits waited up to 16.4 s.
The six sequencers were 11 to 41% idle. The busiest spent 0.99 cores on collection, 0.87 on its read threads, which run conflict checks and loads, and 0.53 on its event loop. Nodes logged 67 evictions of sequencers, each counted by up to three of them, and every eviction gives one node the work of two.
The return copied 169 replicas at about 150 MB/s, and was complete within 6 minutes. **My guess that reconnects were the cause of the last miss was only half right:** 90 s had been too short to show this.

Single faults have the same problem within one cell. A killed sequencer paused edits for 2.2 s, and after a partition healed, one waited 12.3 s. That build also has [a longer replay beside old marks](bugs/new-owner-ends-mark-at-paste.md), whose share I did not measure.
A rolling restart reached all coordinators, six sequencers and five gateways in its 135 s, with a p99 of 709 ms in the median second. With agents, the cluster took 192,000 keystrokes/s as 124,000 edits, without a lost connection.

What I would try next, in order: twice the sequencers, which the 211 cores of the agents' target allow; no eviction while a cell is already short of a node; and less garbage from conflict checks.

## Fourth cluster

The questions need the whole peak's load on each sequencer, with its real links, which one machine cannot hold:

1. A busy cell that is short of a node no longer evicts another for mere slowness, and a failover no longer hands all shards back at once. Does a lost site then keep promise 4 on 150 cores, and do single faults?
2. Does a larger initial heap lower the sequencers' concurrent marking, and the p99?
3. What are the release's own figures, now that the eviction rules and the conflict detector have changed?

The smallest cluster that answers them is the third one's layout. Gateways and load machines are added only after the import.

All runs used `d439a32a`; [performance](../docs/performance.md#three-sites) has their figures, and the reports in `bench/results/cluster` end in the seeds 510111 to 510115. The import of 2 million contracts took 19 minutes.
I replaced two coordinators, three sequencers and three gateways for stolen CPU, and left out 8 of 52 load machines, and 4 more after the first run. The median machine still lost 6 to 14% of its CPU, and the worst 61%. The floor was 252 ms, against 209 on the third cluster.
**All three steady runs were invalid for generator lag, and slower than the third cluster's.** These runs cannot separate the hosts from the code. Mean commits took 51, 33 and 55 ms.

### Single faults keep promise 4

In one valid run, no edit waited over 3.8 s for a sequencer's fault, and none over 1.7 s in the 30 s after a partition healed, where the third cluster had 12.3 s. A kill paused edits for 0.84 s instead of 2.2.

### The lost site does not, and I had the cause wrong

| Seconds after the cut | Hot rooms' p99 in the median second, ms | Longest wait, s | One sequencer's live heap, GB | Its reads from storage, entries/s |
|---|---|---|---|---|
| Before | 353 | 2.0 | 0.7 | 1,000 |
| 0 to 20 | 8,602 | **19.3** | 1.1 | 23,000 |
| 20 to 420 | 920 to 1,390 | 4.9 | 1.6 to 5.5 | 3,500 to 72,000 |
| 420 to 720 | 1,167 | **51.1** | 5.1 to 7.4 of 8.4 | 47,000 to 86,000 |
| After the return | 4,997 | **36.0** | About 6 | Up to 120,000 |

The run was invalid for generator lag, and one gateway machine was lost at or after its end. The waits are worse than the third cluster's 8.7 and 16.4 s. Nothing acknowledged was lost.

- At the cut, one survivor was still evicted, at second 13; three minutes later its host withheld 30% of its CPU. I did not establish that this caused the 19.3 s.
- No sequencer was evicted from then until second 456, so the new rule held while the nodes were merely busy.
- **The evictions were a symptom.** The [conflict detectors' windows](sequencer-live-heap.md) grow with every entry until the heap is full. Collection took 1.1 cores, and paused the process for 10 to 17% of the time. Evictions in turn came back as the heap neared its limit.
- The replays behind that growth come from pastes beside marks by the benchmark's Java clients, which declare no sources. This release also lets such a paste end fewer marks, which may have added to them; that was not measured. A run with SDK clients might not show it at all.

I therefore dropped question 2: a larger initial heap would spare the first minutes' marking, but not the limit. **No run of this peak on all three sites has typed for longer than 165 s,** so a healthy cluster may reach the same limit later. The next steps are a bound on the sum of the windows, and a rule for undeclared pastes that needs no replay.
