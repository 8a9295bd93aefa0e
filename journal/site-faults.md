# Faults between sites

## Problem

[Judging nodes](judging-nodes.md) assumed that a node is slow for everybody. Between sites, links fail instead. And on [real machines](where-the-time-goes.md), one slow gateway's eviction spread to six or seven.

`SiteTest` simulates one cell on three sites 15 ms apart, each with a sequencer and two gateways, and 18 typists at 80 ms. The table has the longest wait of any of them, for one seed. Each row needed only its own change.

| Fault | Before | Change | After |
|---|---|---|---|
| None, with round trips up to 70 ms, also uneven ones | No eviction, no move | None | The same |
| A site receives but cannot send | **10.6 s**, which breaks promise 4 | A gateway closes a link that fails one way | 2.3 s |
| One direction between two sites is cut | 7.4 s | The same | 4.0 s |
| The same, and the client moves to its site's other gateway | 7.1 s, with that change | A gateway refuses an open at once if the owner has been silent for 3 s | Under 5 s |
| A site sends but cannot receive | 1.7 s | None | 1.7 s |
| Both directions between two sites are cut | 4.5 s | None | 4.5 s |
| 300 ms between two sites | 460 to 860 ms for as long as it lasts | One site yields | Under 190 ms from 10 s |
| 5% loss between two sites | About 500 ms for as long as it lasts, in one of two runs | The same | Under 200 ms from 10 s; up to 230 while commits still waited for the degraded replica |
| A site is cut off for 8 s of every 16 | Its shards returned and failed over in each period: 24 takeovers in 100 s | A longer stable period | 6 takeovers |

## Choices

- **One-way cuts.** The sequencer's own probes kept the link from looking silent. Counting only replies was rejected, because a reply can queue behind megabytes on a working link. The sequencer already unlists a gateway from which nothing arrives for 1.5 s,
  so that message plus an overdue probe is the proof, and needs no new field. A gateway that was paused has no overdue probe, since it counts in ticks.
- **Slow links.** Each site's gateways heard their local sequencer first, judged the other site's gateways degraded, and kept that verdict. So every sequencer logged evictions and no client moved.
  Evicting one site's gateways is not enough either: the other site's still cross the link to its sequencer. Both sites' gateways would exceed the cap of a third. All judges now prefer the gateways that the first sequencer by ID reports,
  and a sequencer yields to a third of the working gateways once a gateway is degraded. Under loss, the other site yields if its sequencer is reported first. With uneven sites, the caps can leave some clients on the slow link.
- **Flapping.** A lost sequencer is no member, so it never had a probation. Giving it one was rejected: the monitor cannot tell a cut from a restart, and a cluster would be unhealthy after every second restart. The log knows incarnations, so `Peer` doubles its stable period.
  Clients still return to the site's gateways after their own doubling delay, and each such return can cost one pause of 1.4 s.
- **Moves.** A degraded gateway asked all clients to move at once, although about 95% of the peak's connections are idle. Active documents now go first and idle clients over 60 s, so an eviction of 11 s moves a fifth of them.
- **Cascades** ([since replaced](eviction-cost.md)). For 60 s after an eviction, the number of degraded nodes grows only by those that some observer reported within 2 s of it. A node that fails independently in that minute must be twice as slow as the degraded one to replace it, or wait.

The moves and cascades have unit tests only. The cascade itself needs many machines, and was not repeated.

## The lossy case on other seeds

`SiteTest`'s two cases of 5% loss [failed once](changed-tests.md), with a wait of 227 ms. The test is deterministic, so that build had another schedule. With seeds 1 to 150, 4 of 300 runs fail alike, with waits of 242 to 338 ms in the first 3 s after the test's allowance of 10 s, and none later.

Losses are noticed at random times. In all four, the first verdicts evicted one gateway at each end of the link, which filled the cap. Only later did they settle on one site, whose sequencer and remaining clients then moved late.
So recovery from loss takes over 10 s in about 1% of the cases. That is not fixed, and the test keeps its seed and its limits.

## Real processes

One run of `lattice bench` with three gateways, three sequencers, TLS and 60 typists, on three busy cores. Nothing was lost, and the healthy first 20 s had no eviction or owner change.

| Fault | Longest pause | p99 of each 2 s afterwards, while it lasted |
|---|---|---|
| A site cannot send, for 15 s | 2.7 s | 169 to 187 ms |
| Two sites cannot reach each other, for 15 s | 4.9 s | 156 to 180 ms |
| A site is cut off for 5 s of every 12, three times | 3.7 s | No owner changed after the first return |
| 300 ms between two sites, for 35 s | 1.3 s | **410 to 640 ms,** with a median of 115 |

In the last, one site yielded after 3.4 s, as in the simulator. But the leading coordinator was in that site, and with three sequencers the coordinators witness each commit that lacks a replica. I infer that those writes crossed the slow link. The simulator has one coordinator, near everybody.

Two coordinators that find each other slow now both refuse clients and resign, while a third has no slow link. Choosing one end was rejected, because the coordinators do not know which site's sequencer has yielded.
With 300 ms between two sites, the p99 of each 2 s was 125 to 174 ms from the fault's 15th second, after two more slow periods that I take for elections. It was 163 to 209 ms before, in one run each, so that run of the earlier build did not repeat the 500 ms.
