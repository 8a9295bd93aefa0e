# Measurements of 0.2.0 on 110 server cores

These stood in the manual until [the runs of 0.3.0](reference-cluster.md) replaced them. The clients sent no presence.

`peak` is 400,000 connections, 60,000 keystrokes/s and 5.4 million deliveries/s. It ran on 110 server cores in three cells: 3 coordinators of 1 core, 9 sequencers of 3, and 20 machines of 4 with two gateways each.
32 machines of 4 cores generated the load. All were virtual (AMD EPYC, JDK 17), with mutual TLS between nodes. The cluster held 60,000 stored documents of real lengths, and 1,000 of 350,000 characters.

The machines' traffic passes through a user-space tunnel on their own cores. Under this load, a bare round trip from a client to a gateway took 9 to 14 ms at the median and 34 to 83 ms at p99.
**A keystroke makes three round trips, so the network sets most of the latency.**

Each row is one run, with a 15 s warm-up in which everyone starts typing at once. Figures are in ms, for the worst class of documents. **The target, a p99 of 50 ms with the warm-up, is missed.**

| Keys/s per typist outside the hot rooms | p50 | p99 | p99.9 | Worst 10 s | p99 with the warm-up | Promise 5 |
|---|---|---|---|---|---|---|
| [5](results-0.2.0/peak-5-keys.txt) | 44 | 157 | 266 | 191 | 161 | Kept |
| [2.5, with TLS to the clients](results-0.2.0/peak-2.5-keys-tls.txt) | 60 | 159 | 268 | 201 | 553 | **Broken** with the warm-up |
| [1.5](results-0.2.0/peak-1.5-keys.txt) | 54 | 152 | 599 | 270 | 270 | **Broken** with the warm-up |
| [1.5, between the faults below](results-0.2.0/peak-1.5-keys-faults.txt) | 50 | 119 | 189 | 178 | 125 | Kept |
| [0.5](results-0.2.0/peak-0.5-keys.txt) | 67 | 280 | 942 | 479 | 379 | **Broken** |
| For comparison: [1.5, release 0.1.0](results-0.2.0/peak-1.5-keys-release-0.1.0.txt), without cells | 68 | 3,133 | 6,963 | 4,096 | 3,645 | **Broken,** and promise 4 |
| For comparison: [1.5, the floor](results-0.2.0/floor-1.5-keys.txt), without a log or idle connections | 42 | 90 | 159 | 101 | 106 | |

Every run of this release kept promises 1 to 4. The run with faults lasted 290 s, the floor 25 s and the others 45 s. The run with faults used a build whose idle heartbeats were 5.1 s apart instead of 3.9 s.

| Other figures of these runs | Target | Measured |
|---|---|---|
| Opening a cold document of 350,000 characters, p99 | 150 ms | **399 to 855 ms** |
| Packets that a gateway machine sends (three machines, 1.5 keys/s) | A third fewer than 0.1.0 | **8% fewer:** 41,000/s against 44,000/s |

## Faults at peak load

| Fault | Longest pause | Target | p99 under 200 ms from (target: 5 s) |
|---|---|---|---|
| Owner killed | **1.9 s** | 0.5 s | |
| Owner paused for 8 s | **2.9 s** | 2 s | |
| Owner loses power | **2.03 s** | 2 s | |
| Owner starved of CPU | 5.2 s | | **6 s** |
| Gateway machine delayed by 150 ms | 2.9 s | | **7 s** |
| Gateway machine loses 5% of its packets | 1.9 s | | **6 s** |
| Gateway machine cut off: 19,000 clients resume, none by snapshot | **6.7 s** | 3 s for typists | |

![p99 of each second at peak load, with the faults marked](results-0.2.0/peak-faults.svg)

## One machine

A virtual machine with 32 AMD EPYC cores, over loopback. The editor's rows are its own benchmark, not the closing call.

| Other benchmarks, three runs each | Target | p99 in ms | 0.1.0, alternating |
|---|---|---|---|
| [Editor](../docs/lawyers/editor.md), remote keystroke to paint with 300 typists in 300,000 characters; headless Chromium, 15 s | 100 | 72, 75, 81 | 75, 81, 97 |
| The same in 1,000,000 characters | 200 | 149, 164, 183 | 157, 206, 206 |
| [peer-bench](../bench/peer-adapter/README.md), a room of 1,500 typists on 4 server cores | 200, with 2,000 typists | **4,391, 5,636 and a timeout** | 692, 819, 4,882 |

The room of 1,500 is **slower than on 0.1.0.** Its SDK clients saturate their 28 cores, where those of 0.1.0 used up to 88%.
