# Fair shares

## Problem

With gateways of a 1 GiB heap, one user could stop everybody else on `24faa12`. The review reported five cases: 48 exports of 48 MB documents crashed every
gateway; eight late HTTP edits held all `CONTENT` threads for over 100 s; two slow readers held the snapshot budget; three stalled uploads gave others a 503; and 100
`GET /edits` delayed a keystroke by 13.7 s.

The limits were not too few. There were a `MemoryBudget`, a `SnapshotBudget`, an `UploadStore` quota, two `ByteBudget`s, three read queues per link and three
request counts. Almost none knew the user, several had an exception for small items, and response parts were in none.

`bench noisy-neighbor` against `24faa12` (6 s per case, every heap 1 GiB, an earlier form of the benchmark without the newcomers' export):

| Case | Others' p99, ms | Others' unfinished operations | Note |
|---|---|---|---|
| `log-reads` | 13,879 | 49 | |
| `slow-readers` | 73 | 5 | |
| `rebases` | 97 | 6 | |
| `exports` | 354 | 0 | One sequencer logged an `OutOfMemoryError` during this run of four cases. No gateway crashed: a third of the exports asked for a format that the release lacks, and the rest were split over two gateways |
| `stalled-uploads` | 44 | 0 | Not reproduced: the other users made no large request. They now export their document |

## Design

- **Memory: a user may hold as much as remains free.** This is the dynamic threshold of shared-memory switches, with a factor of 1. A fixed quarter per user lets four users fill
  the node, and then needs a reserve for small requests. Here something always remains free, so the exceptions for small items went away.
- **A job counts as at least 1/16,384 and at most 30% of the budget.** The minimum replaced two request counts. The maximum replaced "one alone always fits", which
  fails as soon as anything is cached. At 3/8, only one user at a time could load the largest document.
- **Threads: users take turns, one thread of each kind per user.** A limit on queue length cannot be both quick for 10 s rebases and generous for 5 ms reads, so a task is refused
  after 2 s behind its own user's. That also bounds how long others wait for a shared load that was charged to a heavy user: the load then passes to the next waiter.
- **Shared data counts once,** against its earliest remaining holder. Charging every reader would refuse a room of 1,000; charging the first would let a slow reader use another user's share.
- **The first part of an answer carries its size.** The gateway reserves all of it or cancels. Asking for the size first would cost every large open a round trip. The cost is that
  an owner may read a document for a request that the gateway then refuses, on that user's one thread.
- **Rendering is piecewise, but not driven by the socket.** The gateway holds the encoded content and the rendered response, in small chunks, both reserved. Streaming from the owner
  to a slow client would only move that memory to the owner, and an export's 413 must precede its head.
- **Cancellation** travels to the owner as a `Cancel` frame, from feature level 2. A read checks it at each entry. A rebase transformed up to 64 KiB of entries in one step,
  which could be all of its 10 s, so batches now end at 128 entries.

`SharedContentReads` is gone. It merged different users' HTTP reads of one document, so one user's refusal would have been everyone's.

## What failed

- Reserving a body's own size, and the parsed form only later, gave 95 refusals and no creation in 10 s: new uploads kept taking the room that a complete one needed. A body now reserves twice its size.
- The benchmark first used one heavy user for all cases. Its abandoned stream uploads still held its share, so the later cases tested only refusals.
- The limit of 6 s on refusals failed with five heavy users (9.6 s), because a large body waits for the others' to be parsed. It is now 6 s per heavy user.

## Measurements

One machine with 32 cores that other builds and benchmarks shared, so the load average is part of each result. Every heap is 1 GiB. Others' p99 and slowest open, in ms:

| Case | 5 s per case, load 19 to 26 | 10 s per case, load rising from 34 to 152 |
|---|---|---|
| `none` | 7, 79 | 57, 236 |
| `exports` | 168, 267 | 133, 365 |
| `log-reads` | 28, 126 | 89, 308 |
| `content-reads` | 33, 129 | 45, 172 |
| `history` | 183, 139 | 41, 131 |
| `rebases` | 17, 70 | 28, 118 |
| `slow-readers` | 16, 56 | 80, 226 |
| `stalled-uploads` | 17, 78 | 31, 124 |
| `stalled-pastes` | 32, 70 | 95, 365 |
| `creations` | 150, 347 (a separate run) | **484**, 577 |
| `large-edits` | 150, 235 (a separate run) | **472**, 640 |
| `small-requests` | 46, 158 | **534**, 905 |
| `five-users` | 160, 391 (a separate run, load 65) | **432**, 473 |

The first column precedes piecewise redlines and UTF-8 rope leaves. The four bold cases failed again at a load of 200, where `none` had a p99 of 129 ms. No node exited in any run, and no
other user's operation failed.

A third run of those four, at a load of about 48 with a p99 of 8 ms for `none`, gave 208 ms for `creations`, 287 for `large-edits`, 166 for `small-requests` and 248 for `five-users`. Three
cases therefore miss the target for reasons other than the machine. The cause for `large-edits` was not isolated; an edit still crosses each link in one piece.

## What remains

The safepoint logs show waits of 100 to 360 ms to reach a safepoint while 48 MB documents are created or compared. They fit the allocation of arrays of 32 to 96 MB in a heap that is
growing. A creation still parses into one string on the gateway and is joined into one array on the owner, and a redline builds whole strings on the owner. A late stream edit is
rebased to its end after its client has left, on its user's one thread.
