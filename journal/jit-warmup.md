# Warming up before joining

**Problem.** A fresh node compiles while it serves. With the first JVM settings, a fresh cluster had a p99 of 877 ms at 30,000 edits/s, a load that it carries at 95 ms when warm.

**Design.** `--jit-warmup` starts a private cluster inside the process, types into it with the load generator, and deletes it before the real node starts. It uses the production
socket, journal and RocksDB adapters, since compiled code is specific to the classes that it saw. Only the coordinators are replaced. One of its two gateways is closed early, so
that resumes are compiled. I did not build a version that warms up while serving: it would compete with real edits for the same cores.

| 300 typists, 4 server cores | µs per delivery | C2 in the 10 s window |
|---|---|---|
| Default compiler flags, cold | 2.28 | 3.3 s |
| Default compiler flags, 15 s | 2.25 | 3.0 s |
| [Chosen flags](jvm-settings.md), cold | 2.35 | 2.3 s |
| Chosen flags, 10 s | 1.48 | 0.7 s |
| Chosen flags, 15 s | 1.28 | 0.2 s |

One run each, over three commits. Neither the flags nor the warm-up helps this room alone. The warm-up also compiles the client and the other role, which is wasted work.

**Cost.** Five nodes that warm up for 10 s on four shared cores start in 25 to 30 s instead of 9 s. An empty node then holds 60 to 100 MB more, and a cluster's peak
resident memory is about 2 GB higher.

**First choice.** Off by default. With the chosen flags a cold cluster keeps the promise at 1,200 typists and at 30,000 edits/s, and after a crash a replica should return at once.

## On by default

That choice broke promise 5 for anyone who did not set the option, and the files in `deploy/` set it unconditionally, so they lengthened every outage. With 1,000 documents starting at once on
three shared cores, the first second had a p99 of 980 ms on cold nodes (one run) and 220 to 540 ms on warm ones (five runs). What remains is the loading of those documents.

| Option | Verdict |
|---|---|
| Always warm up | A total outage lasts 13 s longer |
| Skip it after an unclean stop | A single crashed node would return cold although nobody waits for it, and a gateway keeps no state |
| Count the clients that try to connect meanwhile | Health checks and ordinary opens look the same as an outage |
| Ask the cluster twice a second, and stop if users wait for this node | Chosen: `OutageDetector` |

A sequencer is awaited if the coordinators or another replica of one of its shards are down. A gateway is awaited if a sequencer answers that no gateway is connected. A gateway that starts a few seconds
after the first one therefore still warms up, and one that is the first of a new cluster does not. Nodes without `--credentials` share one machine, where a warm-up would take the cores of the serving nodes, so their default stays 0.

A warm-up uses several cores, so it can delay another node on the same machine. On real machines with two gateways each, the worst seconds of a rolling restart fell in the slowest warm-ups; the cause is not confirmed.

A restarted gateway or sequencer is ready after 16 s (one run each, JDK 25, six cores shared with the other nodes). SIGTERM ends the warm-up and deletes its files; the next start deletes those of a killed process.

## Loads

The warm-up loaded each of its 151 documents once, which is too few for the optimizing compiler. One of a sequencer's three private nodes now has a cache of 512 KiB, and evicts and loads throughout.
Its own gain is not measured: the one pair of runs, at a load average of 130, showed no fewer compilations during the first keystrokes (505 against 371).

## Every process, until the compilers are idle

A local cluster still started cold, and so did the load generators. At a quarter of the peak, p99 with the first seconds was 1.2 to 2.4 s. I expected the servers to be the cause.
CPU time per thread in seconds 2 to 4 showed otherwise: the eight generators' compilers took 16 of the 32 cores, and those of the 13 servers 3.4.

Nodes and generators now all warm up by default. The default ends after half a second in which the compilers worked for under 50 ms, so a JVM with C1 only does not wait for C2's duration. It covers TLS to clients if the gateway has a certificate.

A quarter of the peak on 32 idle AMD EPYC cores, JDK 17, one run each, with [polling generators](load-generator.md#polling):

| Servers | Generators | p99 of the first 2 s | p99 with the first seconds, worst class | µs per keystroke |
|---|---|---|---|---|
| Cold | Cold | 1,608 ms | 2,437 ms | 532 |
| Cold (release 0.4.0) | Warm | 865 ms | 530 ms | 466 |
| Warm | Warm | 129 ms | 59 ms | 474 |
| Warm, JDK 25 | Warm, JDK 25 | 159 ms | 71 ms | 603, with a core of concurrent marking |

**Costs.** A local cluster is ready about 15 s later. The first version left 250 to 390 MB of garbage in each node, because `System.gc` is concurrent there; a full collection brought resident memory from 570 and 790 MB to 290 and 320.
The workload `rolling-restart` needs 180 s instead of 90.

A node that users wait for still starts cold, since slow service is better than none. [An AOT cache](aot-cache.md) shortens that a little.
