# Benchmarks with the real clients

## Problem

The SDK of 0.2.0 saturated its process within a minute in a room of 300, and no benchmark saw it. `bench` typed with the Java client, and its typists
deleted only their own text, because the text check depended on that. Lost zones and periodic stalls had no workload at all.

Except where it says "quiet", the figures below are single runs on a 32-core machine with a load average of 10 to 85 from other work. Counts and ratios within one run hold; latencies under a load
above 32 do not, and those closing calls were invalid for generator lag.

## The SDK as a client of the generator

| Option | Decision |
|---|---|
| A second generator in TypeScript | Not built: a second schedule, checker and report |
| The generator decides each edit and the SDK submits it | Not built: positions are stale by the time they cross a pipe, and a saturated process would close the loop |
| The generator draws keystrokes without positions, and sends them 5 to 10 s ahead | Chosen. Only the step from a keystroke to an edit exists in both languages |

The process uses only the public API, so 0.1.0 and 0.2.0 run unchanged. That API shows neither `clientSeq` nor logged bytes. An SDK edit is therefore recorded when its promise
gives it a number, its deliveries are timed afterwards, and an SDK stream's digest covers numbers and authors. Its content is always compared.

CPU per entry depends on how many entries share a message: 0.1.0 took 25 us in a room of 300, and 165 us, with counters on, in a room of 40. A stored reference figure would mean little, so
`--reference-sdk` runs both builds in the same room.

| SDK, 30 clients among 300 typists | CPU per entry in each third (us) | Heap per client (MiB) | At the end |
|---|---|---|---|
| 0.2.0, 90 s | 212, 699, 1,331 | 7.5, 10.3, 13.4 | Over 70,000 entries behind, with 300 to 400 unsaved keystrokes each |
| 0.1.0, in the next run | 25, 26, 31 | 4.4, 4.1, 4.2 | Current |
| Without the conflict detector, 120 s | 44, 45, 43 | 6.2, 5.9, 6.0 | Current |

On a quiet 32-core machine, 45 s without the detector took 38.8 us per entry beside 34.9 for 0.1.0, with a p99 of 27 ms at SDK clients and 19 ms at Java clients. The whole run used about 9 cores.

## Counting work instead of time

A counter inside the SDK would count only what its author thought of. V8's precise coverage counts every executed function and block of any build, though not the work inside built-ins.
In `closing-call-short` it gave 400 to 500 per entry for 0.1.0, 400 to 420 without the detector, and 7,100 rising to 9,800 for 0.2.0.
The first limit on growth, 1.25 times, was a wrong guess: 0.1.0 alone moved by 16% with the machine's load, which changes the entries per message. The count may now double, under an absolute limit of 1,000.

## A text check for overlapping deletes

The old check summed the code points that were typed and deleted. Two deletes of one word break that sum. The checker now replays the log on plain text, without transforming, so it knows what each entry removed:

- An entry inserts and removes only what its typist typed and saw deleted. Composition may cancel an insert against a delete.
- What the typist deleted and the entry kept must have been removed by an entry that the typist had not seen.
- The replay equals the stored text.

This replaced the sum in every workload. It also needs no totals across generators, and holds when a browser edits the document. It compares characters, not their positions or formats.

## Wrong guesses and open ends

- Typists of shared clauses first kept full copies, to choose words. The generator then lagged by 6 to 14 s at the start, in three runs. With only the clauses in a buffer it was 3 s, at a similar load.
- The Java client announces its cursor on every `setSelection`, so calling it after each key, as is harmless with the SDK, would send presence that no editor sends.
- The page's cost per entry is flat, at 560 to 600 us for both 300,000 and 1,000,000 characters, but that keeps its main thread 85% to 90% busy: 28% script, 24% style and layout, and the rest mostly outside them.
  Restoring the DOM selection was the largest item in script, at 11%. Remote keystrokes reached the screen with a p99 of 245 to 410 ms while SDK clients had 29 to 46 ms.
  Pausing after each render for half its cost, to let socket messages in, gave 257 to 361 ms, and was not kept.
  Load was not the cause: on the quiet machine the p99 was 247 to 301 ms at 300,000 characters and 410 to 609 ms at 1,000,000, against targets of 100 and 200. Local keys had 103 and 154 ms.
  Why remote keystrokes wait two to three times as long as local ones is not known.

## The fault workloads on 0.2.0's code, with the Java client

| Workload | Measured | Target |
|---|---|---|
| `lost-zone`: longest pause of a typist; of a reader | 8.1 s; 10.7 s | 4 s; 8 s |
| `stalling-owner`: p99 from 15 s, for 500 ms of 3 s; for 250 ms of 5 s | 494 ms; 218 ms | 200 ms |
| `stalling-gateway`: the same | 458 ms; 156 ms | 200 ms |

A stall of 250 ms in 5 s delays only 1% of a node's edits by over 200 ms, so one gateway of three meets that target without being noticed. `stalling-owner` also requires that ownership moves.
