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
