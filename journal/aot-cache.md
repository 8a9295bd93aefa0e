# The AOT cache

## Problem

A node that users wait for skips its [warm-up](jit-warmup.md), and compiles while it serves. JDK 25 can store loaded classes and method profiles from a training run, but no compiled code.

## Measurements

Cold local clusters on JDK 25 with the optimizing compiler: three sequencers and a gateway on 4 cores, which the warm generator and other work shared. The runs alternated. `many-documents --scale 0.2` is 2,000 keystrokes/s.

| | p99 of the first 2 s, ms | Worst p99 of the next four periods of 2 s | Start of the cluster, s |
|---|---|---|---|
| Without the cache | 666, 581, 840 | 152, 95, 223 | 10.2, 10.6, 11.3 |
| With it | 476, 648, 591 | 69, 109, 101 | 9.7, 9.9, 9.5 |

The cache gains about a fifth in the first seconds, and lost one pair of three. At 5,000 keystrokes/s, one pair had 896 against 1,188 ms. I had expected half.
**A node that restarts in an outage is still slow for about 2 s.** The compilers have as much work as before, and only begin it earlier.

## Choice

`lattice create-aot-cache` trains one cache of 87 MB for both roles, on the warm-up's private cluster with TLS. The launcher passes it only after a probe has shown that this JDK and jar can use it, so JDK 17 and a stale cache still start.

| Option | Verdict |
|---|---|
| Train during a node's own warm-up | Not built: the JVM writes the cache when it exits, and a hardened node cannot write to its installation |
| Ship the cache in the release archive | Not built: it fits one build of the JDK |
| Use it in local clusters | Not built: they always warm up, and each build would need 40 s more |
| Warm up during an outage too | Not built: 15 s without service cost more than 2 s of slow service |
