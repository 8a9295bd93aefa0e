# Listing and the change feed

## Problem

A backend could not list a customer's documents, and learned of changes only by reading each one: 45 minutes for 2 million. Both features had to add nothing to a keystroke, and to work on stores of every release, through repairs and shard copies.

## Where the index is

The first design gave each replica two stored indexes, by ID and by the log index of the latest change. Only the last row was built; the others were rejected by reading the code.

| Option | Cost |
|---|---|
| An index by log index | A put and a delete per edited document and apply, beside today's four puts. It is another partition than its documents, and `RangeRepair` cannot replay entries that depend on another partition, so its repair would fail under load. Old stores need a migration |
| One value per apply that names its documents | One put per shard, but it grows forever, and has the same problem in a repair |
| All summaries in the owner's memory | No write, but a new owner must first read every document's metadata, which breaks the bound of 5 s |
| **No new key** | A shard's keys are already in ID order. The metadata that each apply rewrites gains one varint, the log index of the latest change. Copies, repairs and backups carry it with the document, and an absent one reads as 0, which precedes every cursor because the feed needs level 5 |

Candidates come from the cheapest source that covers the cursor: the owner's recent changes in memory, the replica's `ChangeIndex` that repairs already keep, or a scan of the prefix. The metadata decides, so a comment or a version name is never reported.
`ChangeIndex` is local and starts anew with a copy, which is why the scan remains. Backfilling it would remove that rare slow case, at the price of a background job on every replica.

A pass visits documents in ID order, not in log order. Paging by log index would have to read and sort all of a shard's candidates for each page, which is quadratic after a bulk import.

## The cursor

| Option | Result |
|---|---|
| A time | Small, but a new owner's clock can be behind its predecessor's, so it can miss changes |
| Every position in the text | Under 1 kB with 256 shards, and too long for a request line from about 1,000 |
| Always stored | A replicated write for every page, also on small clusters |
| **Differences from a stored base** | No write until the text exceeds 1,500 bytes. A base is stored under its digest, like the outcome of a keyed request, so it needs no new record kind and no expiry for correctness. It is never removed |

A shard without a matching change keeps its position, so an idle tenant's polls write nothing, and a private comment does not change the cursor.

## Measurements

2 million documents of 10 words in 5,000 tenants of very different sizes, written into the stores before the start. Three sequencers, a gateway, a coordinator and the client shared three cores of a busy machine, and the stores were in the page cache. One run each, the second of two rounds; p50 and maximum in ms.

| Request | 256 shards | 8,192 shards | 8,192 with `IdCache` |
|---|---|---|---|
| A tenant's first page of 100 | 16, 42 | 191, 317 | 21, 50 |
| Consecutive pages of 100 | 9, 17 | 187, 278 | 23, 35 |
| Consecutive pages of 1,000 | 18, 44 | 221, 357 | 33, 45 |
| The whole feed, in pages of 1,000 | 24.6 s | | 30.7 s |
| An idle poll | 1.1, 10 | | 8.5, 39 |

One seek per shard, about 65 µs, was too slow with 2,730 shards per owner, so such an owner caches its IDs. While that loads, the first page took 1.3 s, and pages were under 100 ms after 4 s. The first page after a start with 256 shards took 152 ms.
With 20,000 documents of 90 kB in 256 shards, on an overloaded machine, pages of 100 took 29 ms and at most 53, and pages of 1,000 took 90 ms and at most 145: each seek reads a whole first chunk. A store that is not in the page cache was not measured, nor the load of `IdCache` with such documents.

With 256 shards and 2 million documents, eight writers changed or deleted 6,358 documents while one sequencer was paused for 6 s and another killed. A consumer that polled every 100 ms missed none: its lag was 55 ms at p50, 114 ms at p99 and 1.8 s at most.
Reading those changes again from the first cursor took 80 ms.

### Cost per keystroke

A commit stores one `long` in an object that the open document holds. In `WorkPerKeystrokeTest` every count of messages, syncs, tasks and reads is the same with and without the feed's code, and the sequencers allocate 0.2 to 1.2% more, where the unchanged gateways vary by 4%.

CPU of all servers in µs per keystroke, with 300 documents and about 2,400 keystrokes/s on three cores, alternating, 15 s after 25 s of warm-up:

| Seed | Without the code | With it | With a consumer that polls every second |
|---|---|---|---|
| 1 | 457 | 417 | 464 |
| 2 | 512 | 512 | 509 |
| 3 | 549 | 543 | 551 |

The difference is below the noise of these runs.

### Simulation

Seeds from 1,000,000,000 add two consumers, which compare each empty page and each listing with what had committed 5 s earlier. Lower seeds keep their schedules. A search of 1,500 of them had no failure.
Without the stored log index, 27 of `ChangeFeedTest`'s 64 seeds fail.

## Pages over 100 ms

Measured again on three cores, with three sequencers and one gateway, 256 shards, 3,000 short documents and 6,000 of 91 kB. Each row is a restart of the whole cluster, which ends the warm-up early. In ms:

| Run | The gateway's first request: 1,000 long documents | The next five such pages | Six pages of 1,000 short ones |
|---|---|---|---|
| 1 | 106 | 28 to 57 | 14 to 26 |
| 2 | 121 | 34 to 57 | 15 to 21 |
| 3 | 122 | 30 to 60 | 10 to 20 |

With only the short documents, the first page of 100 took 29 ms after a warm-up, and 52 ms after such a restart, in one run each. So long documents miss the target only with cold code or busy cores. The sizes of 2 million documents and 8,192 shards were not repeated. Nothing was changed:

| Cause, from reading the code | Remedy | Why not |
|---|---|---|
| The warm-up lists nothing | List in it | It would save about 20 ms of 152, and nothing after an outage |
| The first listing starts to load `IdCache` | Load it when a shard is taken over | A scan of every shard would compete with each failover, also where nobody lists |
| A long document's first chunk shares a block with a neighbor's metadata, so each ID decompresses one | Keys for the metadata in a range of their own | It changes the stored format, and has the repair problem of the first option above |
