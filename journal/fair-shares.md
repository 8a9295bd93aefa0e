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
- The limit of 6 s on refusals failed with five heavy users (9.6 s), because a large body waits for the others' to be parsed. The limit became 6 s per heavy user, which accepted 30 s; a review
  restored the flat 6 s and [removed the causes](#slow-refusals).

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

## Large arrays

Safepoint logs separate the time to reach a safepoint from the pause itself, and JFR's `ObjectAllocationOutsideTLAB` names each large array. In the three failing cases, at a load of 100, nodes waited
up to 408 ms to reach a safepoint. The waits fit a thread clearing a new array in pages that the heap had just returned. `large-edits` had the same cause, in other places:

| Arrays of over 3 MB, in one run with its setup | Before: MB in all, largest | After |
|---|---|---|
| Decoding a long insert: `new String` takes up to three times the bytes | 4,993, 22 | 503, 7: pieces, joined once |
| Joining a run in `Utf8RunMerger`, for reads and snapshots | 3,028, 58 | None: the visitor takes pieces |
| A creation: the joined body, its string and the normalized copy | Over 3,000, 63 | None: Jackson reads a stream and writes to `PlainTextEncoder` |
| Joining staged parts | 958, 45 | None: `ChunkWindow` reads chunks |
| A redline: two texts, two deltas and the output | Over 2,000, 45 | None: `ChunkedText` and `ContentEncoder` |

Afterwards the longest such wait was 76 ms, at a load of 117. That run still failed (p99 of 378 to 512 ms), with pauses of up to 225 ms while other builds held the cores. At a load of 50 the three
cases had 111, 155 and 118 ms, and no safepoint exceeded 63 ms. The changes were measured only together.

Giving local clusters the pretouched heap of dedicated nodes was not tried: it would have changed the benchmark's conditions and left the copies.

## Slow refusals

By reading, a large creation could be refused after its whole upload: the owner reserved four times its size to validate it, and the gateway repeated the refused completion for 5 s. Validation now reads the
stored parts on demand (`StagedParts`) and reserves nothing for them. The shorter parse also shortens the wait behind other users' bodies.

## Cancelling a late stream edit

The gateway sends `Disconnected` when a connection that has sent an edit closes; older owners ignore it. Cancelling at every close was the first plan, and is wrong: a live client resumes elsewhere after
7 s without an acknowledgement, so a rebase of 8 s would restart forever. A rebase is cancelled only in its first 5 s, and only once per edit. Resends that wait behind it fail with it.

## On an idle machine

32 cores (AMD EPYC), every heap 1 GiB, 10 s per case, in the order of the columns. Cells are the others' p99, their slowest open and the slowest refusal, in ms.

| Case | `42b1347` | `4eee6ad` | `42b1347` | `4eee6ad` |
|---|---|---|---|---|
| `none` | | 9, 82, 0 | | |
| `exports` | | 39, 152, 2,248 | | |
| `log-reads` | | 31, 111, 2,248 | | |
| `content-reads` | | 33, 101, 2,345 | | |
| `history` | | 23, 59, 2,036 | | |
| `rebases` | | 18, 68, 2,343 | | |
| `slow-readers` | | 16, 83, not timed | | |
| `stalled-uploads` | | 10, 57, not seen | | |
| `creations` | 134, 120, 871 | 30, 92, 326 | 37, 131, 992 | 39, 155, 805 |
| `large-edits` | 144, 345, 1,587 | 58, 107, 854 | 52, 121, 860 | 53, 103, 1,916 |
| `small-requests` | | 51, 73, 2,033 | | |
| `five-users` | **211**, 363, 6,616 | 48, 99, 2,286 | 78, 108, 5,097 | 44, 108, 2,215 |
| `stalled-pastes` | | 7, 44, not timed | | |

The old code passed its second run, and its first ran on memory that the virtual machine had never touched. So on an idle machine only `five-users` shows a clear gain; the rest of the gain is under load.

`reconnect-storm` passed there with 1 GiB heaps (longest pause 2.4 s). At 0.3 of its scale on the shared machine it was invalid, with a generator lag of 210 ms, and a keystroke waited 13.4 s.

## The shares in 0.5.0

| Resource | Gateway | Sequencer | One user's share |
|---|---|---|---|
| Memory | 3/8 of the heap | A quarter of the heap, and at least 256 MiB | As much as remains free: half for one user, a third each for two. At most 8,192 requests |
| Threads for large work | 4 that render, 1 that parses bodies over 1 MiB | 4 for contents, 3 for history and rebases, 4 for loads and edits that keystrokes wait for, 2 for the conflict checks of large or old edits | One of each kind. Users take turns, and a request that waits 2 s behind its own user's is refused |
| Small reads in progress | 64 snapshots per event loop | 64 | 16 and 8, with the same timeout |
| Edits that are larger than keystrokes, or format many runs | | The event loop | About a tenth of its time. Further edits use a thread for large work |

On a gateway, a body or a response counts twice its size until it is converted. A snapshot or a large entry that several clients are receiving
counts once. On a sequencer, a content counts four times its size while it is decoded, except when a creation of over 512 KiB is validated. No request counts as more than 30% of the memory, so that the
largest document fits. With a heap of 1 GiB, one user can export or create one 48 MB document at a time on each gateway, or hold three snapshots of that size.

## What remains

- A stored snapshot is one value, so writing or reading it allocates one array of up to 48 MB. An edit is one array of up to 16 MiB, which the owner's event loop copies.
- A creation in the `content` form holds each insert as one string.
- In `stalled-uploads` the JDK's client reads no response before its body ends, so the benchmark sees no refusal. `HttpServerTest` checks that one.
