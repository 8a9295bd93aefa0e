# 0.3.0 on the reference cluster

## Problem

The work on lost zones, stalls, presence and batching was measured on one machine. Its targets are stated for the reference cluster, where the network sets the latency. The machine time allowed that cluster
for 27 minutes, so the runs were scripted as one sequence and rehearsed on 18 small machines. The figures are in [performance](performance-0.3.0.md#a-cluster-at-peak-load), and the reports in `bench/results/cluster`.

## Method

The order was: the upgrade from `f04f6c4` to `8522f68`, the faults, and then each shape followed by its floor. The last run was a new cluster on 111 of the same cores. Nothing was repeated.

- The seed was 300118451 at 1.76 keys/s, 300118453 at 5, and 300118454 at 0.5. Clients opened at 15,000 connections/s.
- To cut off a zone, every machine dropped the packets that arrived across its border, except those for metrics. The zone's nodes still reached each other. Stalls were SIGSTOP and SIGCONT.
- All nodes' metrics were read every 5 s. Figures for a part of a run come from those and from the generators' histograms per second, so the reports do not show them.
- A restart takes 21 s with its warm-up, so the runbook's one node at a time would have taken 19 minutes. One node of each cell restarted at a time instead, which is harsher.
- The upgrade ran without presence. At level 2 its keepalives would have added packets to gateways that already had 48,000 a second, and I had no second attempt. So presence across an upgrade is not measured at this size.

## Beside the floor

Worst class, in ms. Packets and cores are of the measured period.

| Keys/s | Lattice: p50; p99; with the warm-up | Floor | Ratio without, and with the warm-up | Packets/s of a gateway: Lattice; floor | Cores of the gateway processes: Lattice; floor |
|---|---|---|---|---|---|
| 5 | 41; 61; 66 | 22; 43; 44 | 1.41; 1.51 | 28,000; 38,000 | 12.0; 12.4 |
| 1.76 | 44; 72; 75 | 26; 57; 57 | 1.28; 1.32 | 34,000; 49,000 | 12.8; 14.0 |
| 0.5 | 48; 85; 123 | 35; 74; 76 | 1.15; 1.63 | 45,000; 59,000 | 14.1; 15.7 |
| 0.5, a third of the keystrokes | 18; 38; 38 | 18; 30; 31 | 1.29; 1.21 | | |

The floor's cores include the idle servers beside its relays. Only a 10 ms tick was tried, so the true floor may be lower.

- **The batching is most of the distance.** The p99 of the gateway's stage was 40 to 50 ms at every shape, and 11 ms at a third of the keystrokes. Against 0.2.0 on the same machines, a gateway has 28% fewer packets and a sequencer 60% fewer,
  and the bare round trip halved. But the processes take only 14% less CPU, the median rose from 32 to 44 ms, and p99 stayed. 0.2.0 ran without presence. A shorter longest wait is the next thing to try, on these machines.
- **Slow typists still start slowly.** At 0.5 keys/s the first second had a p99 of 550 ms, and the warm-up 189. The sequencers took 13 cores then, against 7.8 later, while 57,000 documents had their first edit. Nine evictions had just preceded it.
- **The last row was my mistake.** `--set groups.1.keysPerSecond=0.5` ends the draw, and the document count then does not follow. Setting the range does both.

## 111 cores broke promise 5

The small class had 204.8 ms with the warm-up, and 166 without. The gateway machines had 72,000 packets/s, a bare round trip of 15 ms (51 at p99, and 87 in the warm-up), and processes that took 0.7 of 4 cores.
The controller budgets the process's CPU, and the tunnel's is outside it. The cluster was also a minute old, and had evicted nodes in the last 30 s. The run does not separate these. Two bursts in the measured period reached 311 and 374 ms.

## Faults

- **The lost zone missed its target for typists,** with 4.4 s instead of 4; 0.2.0 had 27 s. About 124,000 clients lost their gateways, and p99 was under 200 ms from the seventh second. The stage `client_wait` had a p99 of 0.9 s and `owner` 0.3 s.
  I did not find where the slowest edits spent the rest. Without the zone, the median gateway had 47,000 packets/s, and p99 was 80 to 159 ms per second. One second after the cut, four evictions were logged, two of them of sequencers outside the zone.
- One second, 28 s after the zone's return, had 241 ms. Clients and shards were moving back then. The target covers 20 seconds.
- The dashboard was within 6% of the generators in every fault, and within 10% in the steady runs and their warm-ups, in each case for the time to an acknowledgement.
  It cannot show a reader's pause: when the gateway was cut off, readers had a p99 of 5 s for one second.

## Evictions without a fault

None happened while users typed. While the benchmark created 57,000 documents and opened their clients, seven of twelve sequencers were evicted within 40 s, one after another. On 111 cores, a sequencer and six gateways
were evicted during the opens, and five gateways while the checker read the logs. Uneven bulk work looks like a slow node. That is not fixed.

Shards also change owner without a fault: 21 to 31 in each warm-up at the peak, and 2 to 14 in each measured period. I take these handovers for the balancing of load, and did not check each.

The only `ERROR` in the sequencers' and gateways' logs was `Unexpected throwable` from ZooKeeper's `ClientCnxnSocketNetty`, 326 times, for a failed read from a coordinator. Those logs include the nodes of 0.2.0.

## The closing call

The first trial was invalid: with two generators, the machine that also ran the browser had no idle CPU, and the generators' lag was 4.6 s. The run had five generators on three machines.
The SDK's cost was flat, and 10% below that of 0.1.0. The browser's main thread was saturated throughout, at about 560 µs for each of 1,500 entries a second; [its frames became cheaper](editor-closing-call.md) after this build.

The gateways' old generation grew from 74 to 118 MiB in the last 20 minutes, after their entry cache had reached its 32 MiB. I did not find out whether that is garbage or a leak. The sequencers' was flat.
