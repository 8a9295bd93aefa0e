# Running the conflict detector on the owner

**Problem.** Release 0.4.0 checked each late edit by itself, from stored versions, and a freeze waited 4 s for marks that clients had announced. In a closing call the checks fell behind for good.
With declarations, one detector per document needs only the log. What remained was to feed it without slowing a keystroke, and to keep its state through a failover.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is a declaration stored? | After the entries of its history chunk, so copies, backups, audits and deletions needed no code. An edit that saw everything and inserts one key stores none | A key per entry: one more write for each keystroke |
| When is a check due? | If another client changed text within 130 characters after `seenSeq`, by 32 recent ranges on the event loop. Formats, sources and trimmed edits count as everywhere | Any entry after `seenSeq`: that is 1 s old, so every document with two typists would run a worker |
| What feeds the worker? | The ordinary reader, whose overlay has the unapplied records, and four rope snapshots of the last 15 s | A second queue of entries. The reader still decodes a stored chunk after each apply: 25,000 to 52,000 entries a minute in a closing call, against 17 million |
| When is the state logged? | Once a second, or before the answer to a mark, a dismissal or a successful freeze. A new owner checks the rest again | In every round: 50 KB five times a second |
| How does `latest` reach the head? | One round without a hold, then one that holds new edits. A slow task ends the hold | Holding from the start: a cold worker would stall typists |
| Equal choices | An entry of the owner, checked like any edit, before which no state is stored or announced | Refusing the second needs text matching on the event loop. [The first repair](bugs/repair-entry-changes-text.md) guessed choices from text, and its races were unmarked |
| Level 4 | Originals in, and one stored mark for each open conflict out, as 0.4.0 reads them | Checkpoints inside marks: a replica of 0.4.0 encodes them again, and would differ |

## Measurements

300 Java typists at 5 keys/s in 300,000 characters, for a minute after a warm-up, with a list and a freeze every 2 s. Eight servers and the generator shared four cores of a saturated machine,
so latencies are upper bounds. Each row is **one run**. Marks are the new IDs that an observing SDK got; a conflict gets one whenever another joins it.

| Workload | Build | Owner's cores | List: median, worst | Freeze: median, worst | Marks/min |
|---|---|---|---|---|---|
| Closing call | 0.4.0 | 0.89 | Both requests failed, after 27 and 60 s | | None arrived |
| | The first detector that compared fragments | 1.15 | 16 s | 22 s | |
| | Crowded text is marked without that | 0.69, with a profiler | 73 ms, 1.1 s | 101 ms, 230 ms | 1,912 |
| | Runs are looked up by entry, and crowds by word | 0.39 | 83 ms, 369 ms | 120 ms, 373 ms | 1,875 |
| Hot room, beside another cluster's test | 0.4.0, while the generator lagged by up to 22 s | 0.35 | 1.5 s; one failed after 15 s | 233 ms, 676 ms | 31 |
| | As in the fourth row | 0.69 | 423 ms, 1.6 s | 498 ms, 2.1 s | 2,856 |

The hot room had 273 conflicts after 80 s, over 29,000 characters, against 31 over 11,000. Its runs were disturbed and are not comparable, but **the owner's CPU there has probably risen.** A replay showed why: 70% went into
wordings, which every round reads again, and most of that into searches for a neighbor that was inserted later. Skipping those took the last 15,000 entries from 582 to 173 µs each; that was not measured on a cluster. Remembering the other failed searches gained nothing measurable.
Listing is still half of the cost, and would have to become incremental.

A replay of a recorded call costs 160 to 230 µs per entry before the last step, 120 to 180 with the lookup alone, and 110 with both, apart from the rounds that rebuild the window.

**Missed: 200 ms for every answer.** The first list 2 s after the owner was killed took 815 ms, and the next seven 66 to 236 ms; the freezes took 176 to 289 ms. The new owner replays its window with a cold JIT.
A busy detector also drops its window after 64 MB of growth, and that round takes 0.3 to 0.9 s. The rest of the profile is flat: fragments 21%, neighbors 18%, that replay 13%, listing 11%.

## Wrong guesses

- **That a client without declarations can do without moves.** Three scripts froze `300500` after an HTTP cut and paste or undo, and one lost a clause through a wording. `UndeclaredMoves` now derives a source if an insert equals a whole
  deletion of its user, or has words that were marked in one of that user's last eight. It is the only comparison of text that remains.
- **That an HTTP choice names its conflict.** Programs written for 0.4.0 do not, so in a document that has had a conflict, two requests that replace the same characters by equal text give it once.
- **That every pending check finishes by itself.** Simulator seed 574 moved a document without subscribers within a second of its last check. A read now resumes it.

## What is weaker than in 0.4.0

- A freeze does not wait for a mark that the SDK of 0.4.0 is about to send for its own undo.
- Two such SDKs that choose one wording at once get it once, but marked.
- Level 4 stored no dispute of deleted text, so a failover between a cut and its paste lost the mark. [That is fixed](level-4-conflicts.md).

## Open

[Since fixed](level-4-conflicts.md): at level 4 a checked original was erased, as 0.4.0 requires. A worker that loads afterwards takes that edit as logged, and can mark less of a later offline edit's collision with it.
Simulator seed 579 lacked one of three passages of such an entry; a detector without the erased originals gave the owner's result for that entry. It was the only failure that this caused in about 5,000 schedules, a sixth of them at level 4. Level 5 keeps every declaration.

A rolling upgrade from 0.4.0, a rollback and the rise to level 5 were run on real processes with both SDKs and HTTP. All 39 documents kept their conflicts, wordings and dismissals, and `admin verify` found no difference.
