# Cold opens

## Problem

On real machines a cold open of 350,000 characters had a p99 of 369 to 497 ms, and a sequencer served about 800 small ones per second. In a `perf` profile the read thread spent 21 ms on a large open,
over 40% of it validating text: three passes of `charAt` or `codePointAt`, which the nodes' limits on inlining leave as calls.

## Changes

| Change | Effect |
|---|---|
| The gateway reads the content while its subscription is in flight | By counting: two round trips fewer, of seven. The result is dropped if it precedes the subscription's head or has another generation |
| The owner reads the store during the epoch confirmation | The read overlaps a round trip. The confirmation covers the state at its call, so the read stays linearizable |
| Validation and checksums run over `char[]` blocks | No call per character |
| A version that is stored as entry 1 or as a snapshot is scanned and sent as it is | No rope and no encoding. A version with later entries is still replayed |
| Point reads for the latest snapshot and the first chunk | They use the Bloom filters; two iterators read a block of every level |
| Documents up to 128 KiB load in the `LOOKUP` class | `CONTENT` admits four tasks per round trip through the event loop, and small documents waited behind large ones |

They were measured only together, on loopback, where round trips cost nothing. The p50 halved for both sizes. Sequencer CPU fell by a third for small documents and by half for large ones,
short of the several times that were the aim: over half of what remains for a small one is the event loop, much of it wakeups. [Performance](performance-0.1.0.md#large-documents-long-histories-and-moves) has the table.

## Not done

- **Compressing snapshots for clients.** By arithmetic it saves about two round trips of slow start for 400 kB, and costs several milliseconds of CPU and a change in every client.
- **Faster preloads.** They did not gain on four cores. Compaction is the largest share of the profile, and the rest is spread over five threads.

## Wrong guess

A first baseline showed a p99 of 1.3 s at 1,000 opens/s. It followed a repeated preload on saturated cores; after a pause and a warm-up it was 36 to 66 ms.
