# Keystroke to paint in rooms with tables, suggestions and comments

## The problem

Three targets had no figure on release 0.5.0:

- a remote keystroke painted within a p99 of 100 ms through a closing call of 10 minutes in 300,000 characters;
- a p99 within 20% of plain text's in a room of 300 with tables and cross-references;
- the same in suggestion mode with 500 comments.

**The first is missed, the second is met, and the third is met only at the server.**

## The workloads

`hot-room-structured` has 30 tables of 18 cells and about 410 references. A typist has no copy of the document, so it remembers the cell of each of its two carets, and follows another typist only to a new line, which names its cell. An Enter would otherwise split a table.
`hot-room-negotiating` has 500 shared threads and up to two replies a second, and the browser suggests too, with the panel of comments open. It replaces `bench/write-comments.mjs`, and unlike that script writes no private threads.

The first run showed that [`hot-room-suggesting` had been broken](bugs/benchmark-suggesters-refused.md).

## Results

All runs are `lattice bench WORKLOAD --set browser=true --warmup 8s`, with seeds 1, 2 and 3, on a virtual machine of 32 AMD EPYC cores. Two or three ran at once on separate cores. Figures are p99s in ms.
"Clients" is keystroke to screen for the Java and SDK clients, and "browser" is remote keystroke to paint. Series 2 and 3 also logged slow frames, by a patch that is not kept.

**Series 1:** 21 s on 16 cores each, with only the binary search below.

| Workload | Clients | Browser | Browser's CPU per entry, µs |
|---|---|---|---|
| `hot-room` | 24.6, 24.2, 21.3 | 62, 69, 57 | 326 to 410 |
| `hot-room-structured` | 20.6, 21.0, 22.9 | 68, 60, 75 | 391 to 454 |
| `hot-room-negotiating` | 20.4, 19.9, 21.6 | 74, 80, **540** | 477 to 576 |
| `closing-call` | 25.9, 29.3, 23.5 | **563, 113,** 69 | 489 to 627 |

By medians, tables cost the browser 10% (31% in the worst pair), and negotiation 29%. The plain room ran beside the closing call, and the other two beside each other, which may favor them.

**Series 2:** alternating with release 0.4.0, on 9 cores for a room and 14 for the call. This build ran three at once and the release two. It had the split highlights and the slower suggestion bar, but the old scroll anchor.

| Workload | Clients | Browser |
|---|---|---|
| `hot-room`, 0.4.0, 21 s | 26.7, 28.0, 24.3 | 76, 55, 56 |
| `hot-room`, 21 s | 27.0, 25.8, 23.5 | 80, 62, 57 |
| `closing-call`, 0.4.0, 21 s | 46.1, 36.5, 27.8 | **124, 125,** 83 |
| `closing-call`, 36 s | 28.3, 27.4, 26.2 | **525, 106,** 72 |
| `hot-room-negotiating`, 36 s | 25.4, 26.1, 25.3 | **957, 103, 896** |

Plain typing is no slower for the clients. The browser's ranges overlap, but it was 1 to 7 ms slower in each pair.

**Series 3:** all changes, on 16 cores each. **The host was overloaded:** the virtual CPUs waited 3,982 s for it while they ran for 8,316 s, against 0 to 19 s in a run of the other series.
The series also reached its time limit, which lost the figures of seed 1 and two runs of seed 3.

| Workload | Clients | Browser |
|---|---|---|
| `closing-call`, 600 s, seed 7 | 91.5 | **356,** with a median of 101. By minute: 141, 83, 489, 364, 300, 270, 443, 358, 284, 230 |
| `hot-room`, 0.4.0 | 44.8 | 109 |
| `hot-room` | 60.5, 40.2 | 159, 127 |
| `hot-room-structured` | 49.0, 28.5 | 239, 143 |
| `hot-room-negotiating` | 59.2 | 278 |

The call broke no promise for the Java and SDK clients. The page's heap stayed between 10.2 and 11.6 MiB, and its CPU per entry between 455 and 589 µs. The final build has no figure from a quiet host.

## The stalls

Runs of 500 ms and more had many frames with 50 to 310 ms of forced layout. A local trace showed such a frame in [the scroll anchor](bugs/scroll-anchor-lays-out-every-line.md). It needs a page that has just scrolled past the top of the document, as it does when others push the caret down. No run on a quiet host has confirmed that it was the only cause.

Two guesses were wrong. The stall was about as long as the benchmark's pause around its forced collection, but happened at other times. And frames do not starve the socket: a trace had up to 24 messages between two frames.

## Changes

From Chromium traces of 8 s on two cores of a machine at a load average of 60 to 90, with 15 or 30 typists at 25 keys/s. Shares are of the main thread's samples, one trace each. No change was timed alone on a quiet machine.

| Change | Before | After |
|---|---|---|
| Lines are found by binary search, for highlights and the outline | Conflict highlights 4.8%, comment highlights 3.9%; longest timer tasks 17, 21, 23 ms | 2.4% and 1.6%; 9, 10, 15 ms |
| A highlight is split at line ends. ProseMirror compares one that spans lines with every line | `forChild` 2.4% | 0.9% |
| The scroll anchor needs no hit test | One frame of 164 ms in a sweep of 300 pixels | No frame over 18 ms |
| Many conflict highlights are corrected 4 times a second, and mapped in between | 2.4% | Not isolated |
| With over 100 suggestions, remote edits refresh their bar once a second | 2.8% | Not isolated |

## What remains

At 1,500 entries a second, 500 µs per entry keeps the main thread 75% busy. A host that withholds a third of the CPU therefore saturates it. A traced frame of a closing call, before these changes, had 80 edits and took 19.8 ms:

| Part | ms |
|---|---|
| Script: ProseMirror's update, the plugins, composing the buffer and the SDK | 6.4 |
| Style and layout | 3.6 |
| Pre-paint, paint, layers and commit | 4.7 |
| Tasks, collections and the profiler | 5.1 |

Major collections also stopped the page every 2 to 6 s, for 45 to 120 ms on those two cores, mostly to mark DOM objects and weak maps. They alone can set a p99 there. In series 2, nearly all logged frames of over 90 ms had such a forced layout, or followed the forced collection.

Not tried: a compose without quill-delta's deep copies (4% of a call), highlights of comments only near the viewport, and the SDK in a worker.
