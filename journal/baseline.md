# The baseline

Commit `12b5fe8671a4`, tagged `baseline`, is the first that does the main job from start to finish: `./lattice bench hot-room` has
300 typists edit one contract of 300,000 characters through two gateways, with every edit fsynced on two of three replicas, and the promise
checker passes. Later versions are measured against it.

`./lattice bench hot-room --duration 15s`, three runs with new seeds on an otherwise idle machine with 32 AMD EPYC cores, JDK 17, no core pinning:

| Run | p50, ms | p99, ms | p99.9, ms | p99 in the 5 s warm-up, ms | Server cores | CPU per delivery, µs |
|---|---|---|---|---|---|---|
| 1 | 11.0 | 19.9 | 24.5 | 81 | 1.94 | 4.34 |
| 2 | 10.9 | 19.4 | 26.7 | 110 | 1.81 | 3.99 |
| 3 | 11.2 | 20.2 | 24.8 | 92 | 1.84 | 4.11 |

Latency was already at the aim of 20 ms. CPU per delivery was seven times the target of 0.6 µs, two thirds of it in the sequencers.

**What the first integration found.** The modules were written in parallel against interfaces and a simulated runtime, and two defects showed only when
real processes met. Cluster creation waited for the sequencers' node records while each sequencer waited for the cluster to exist; a sequencer now
announces itself with incarnation 0 first. And no WebSocket upgrade completed over a real socket.
