# Loading a document for its first keystroke

## Problem

On real 3-core sequencers, about 3,000 documents got their first keystroke in one second, which had a p99 of 0.8 to 1.6 s. Each sequencer also allocated 250 MB/s for 6,500 edits/s.
In a profile (async-profiler) of the opens and the first 10 s, 73% of the allocated bytes came from reading content. Loading 57 kB allocated 794 kB: a `String` for each run, a `char[]` to validate it, another to hash it,
and the rope's leaves, which one curly quote makes UTF-16. The result was about 340 objects for the collector to copy.

## Leaves that stay in UTF-8

Most of a loaded document is never edited. `ContentScanner` validates and hashes the stored bytes in one pass, and `DocumentBuilder` cuts them into `PackedLeaf`s of 2 kB. The first edit in one decodes it.
Encoding copies the others. An open uses the same scanner, and allocates nothing for it.

A generated contract of 50,000 characters; median thread CPU time, JDK 17 with the nodes' compiler flags, on a busy machine:

| | Through a delta | Packed |
|---|---|---|
| Load, with the checksum | 391 µs, 794 kB allocated | 128 µs, 73 kB |
| Heap of the loaded document | 113 kB | 60 kB |
| Encode for a snapshot or an open | 452 µs, 687 kB | 65 µs, 131 kB; 251 µs if every leaf was edited |
| First edit in a leaf | 4 µs, 5 kB | 10 µs, 25 kB |

The store's read, about 80 µs, is now a large part of a load. A leaf of mostly CJK text is decoded at once, because the cache counts two bytes per unit; such documents gain little.

The cluster runs used three sequencers, 5,600 documents, 13,900 edits/s and 100 opens/s. This change alone, per sequencer, one run each on a busy machine:

| | Before | After |
|---|---|---|
| First 10 s: allocation; pauses of all three | 217 MB/s; 47 | 91 MB/s; 17 |
| First 10 s: read threads | 0.25 cores | 0.17 cores |
| Afterwards: allocation | 82 MB/s | 67 MB/s |

Together with the [larger young generation](jvm-settings.md#a-young-generation-that-follows-the-memory) and the [warm-up's loads](jit-warmup.md#loads), on an idle machine with each sequencer pinned to three cores: 6,200 documents,
8 s of warm-up and 14 s more, three alternating runs of `645684a` and `84066b5`. The range also has a few commits for other purposes. The p99 of small documents, in ms:

| | Before | After |
|---|---|---|
| First 2 s | 321, 353, 268 | 81, 80, 86 |
| Whole run | 141, 145, 77 | 60, 56, 60 |
| Without the warm-up | 56, 53, 54 | 56, 42, 57 |

## Long histories

Six opens of an idle document replayed its entries since the snapshot six times. A read that replays 4,096 entries or more now hands its result to the cache of active documents, for a minute. On a restarted cluster,
six HTTP reads of 6 million characters with 121,000 edits read the entries once: the first took 2.3 s and the others 0.3 to 0.6 s, at a load average of 150. Keeping every opened document was rejected by arithmetic: 630 opens/s of 55 kB are 2 GB a minute. More frequent snapshots would cost
a document of 6 million characters hundreds of written bytes per keystroke.

A load also reads the row of the client that caused it, which used to wait for a read thread a second time. That has no figure of its own.

## Not adopted

| Option | Why |
|---|---|
| Loading when a client announces a selection | Not built. Readers announce theirs too, and repeat it every 20 s, so every open document would be loaded. A load now takes a fraction of a millisecond |
| Leaves that refer to one shared array | Not built. A document that was mostly deleted would retain all of it, unseen by the cache |
| `block_size_deviation=100` in RocksDB, so that metadata does not share a block with the content | The files did not change. A metadata read still decompresses the content beside it, in 40 to 90 µs |

## What remains

I expected the event loop's time per edit to be allocation. It is not: sequencing is a sixth of the loop's samples, and sending, receiving and wakeups are over a third. In the steady state, 30% of the
allocation is the replay of a hot room's entries for its standby version and snapshots, off the loop. The compactions in these runs, at low CPU priority, followed the creation of the benchmark's documents; they were left alone.
