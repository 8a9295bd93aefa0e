# The SDK's cost per entry in a closing call

## The problem

In a room of 300 typists who share a few clauses, the SDK of 0.2.0 saturated its process within a minute. Clients fell up to 15,000 entries behind and ended with up to
98 unsaved edits, where 0.1.0 on the same servers held a p99 of 17 ms. With twelve clients at one index, CPU per keystroke rose from 17 to 50 ms in 30 s, against 0.5 ms.
No benchmark saw it: `lattice bench` typed with the Java client, and peer-bench's typists stay apart.

Two parts did work for each entry that grew with the history of the clause:

- The [conflict detector](conflict-detection.md) recorded the origin of every character in the lines that its user had changed.
- Undo kept up to 1,000 inverse edits and transformed every entry past each. Others' typing splits an inverse into ever more hunks, and 0.2.0 rebuilt all of them whenever an entry fell within its span.

## Method

`npm run bench --workspace client -- "closing call"` replays a call to one copy with the default options, on a clock that advances by rounds. Every typist, the copy's own user included, makes five
edits a second. In the shared case they work in 3,000 characters, move often, and delete and format six characters at a time. Only calls into the SDK are timed, so sockets are excluded.
Earlier releases ran the same replay through their own `BaseClient`. All rows are one run, side by side on a 32-core machine at a load of 40 to 50, so differences under 50% are noise.

| µs per entry | 300 typists, minute 2 | 5 | 15 | 30 | 12 at one index, minute 2 | 30 | 100,000 entries behind 200 pending inserts |
|---|---|---|---|---|---|---|---|
| 0.1.0 | 6.6 | 6.7 | 6.2 | 9.2 | 10.3 | 2.6 | 2.4 s |
| 0.2.0 | No result in 110 s | | | | 149 | Not run | 9.0 s |
| 0.2.0 without the detector | 6.3 | 12.0 | 35.4 | 32.3 | 7.4 | 1.9 | 6.5 s |
| Spans for undo, and watched words | 4.5 | 4.6 | 3.3 | 5.1 | 9.4 | 3.1 | 1.3 s |

The heap after a collection was 9.0 MB in minute 2, and 9.7 MB in minutes 15 and 30: it stops growing once the undo history is full. At one index, minute 2 is still compilation, and
a twelfth of the entries are the copy's own keystrokes, which cost more than in 0.1.0 because each finds its word.

`entry-cost.test.ts` runs the same replay under V8's precise coverage, and counts executed blocks instead of time: 571 per entry in the first minute and 596 in the tenth with 30 typists, and 571 and 500 at one index.

## Undo

Deleting the detector alone leaves a cost that grows fivefold in 15 minutes.

| Option | Why not, or why |
|---|---|
| The stack of 0.1.0, with a cheaper test for touching edits | Not built. Still one step per entry and undo level, and no record of who interfered |
| Keep the entries, and transform only at an undo | Not built. A call has 2.7 million entries, and the first undo would pay for all |
| One composed edit between each two steps | Not built. Bounded, but by 1,000 steps times 300 cursors, and composing costs more than transforming |
| **Spans of the local copy, tagged with the steps that change them** | Chosen |

Own text is a span, deleted text is a tombstone that holds it, and everything else is a plain span that has only a length. A Fenwick tree over blocks of 16 spans finds an index, so an entry costs O(log n) and visits only
the spans that it touches. There are at most as many spans as characters in the retained steps, whatever the others do. A block that reaches 64 spans rebuilds the list, which also frees discarded steps. An undo reads all
spans once, and flips the step's own, so the same object becomes the redo step.

A tombstone also covers what others insert at its index. That is the only text that an undo compares, by whole words, to avoid restoring something twice. 0.2.0 compared substrings, and so dropped `100` beside `10`.

## Changes that both users watch

The owner compares real versions for late edits. For the others, the SDK keeps the last eight words that its user changed, and the selection. An entry further than one character from all of them only moves them.

- **A word is judged 2 s after its last keystroke,** unless both users replaced it ([review](conflict-review.md)). Earlier, `10` to `15` and `20` is only two Backspaces, and two typists who both begin with "the" look like `the the`. The price is that a tab which closes within those 2 s stores no mark.
- **A Backspace by someone who has just typed is a correction,** not a replacement. That one rule stands in for the origin of each character.
- **The first version remembered when every author had typed.** With 100 copies of a room of 1,500 in one process, that map cost 1.48 µs per entry against 1.06 for 0.1.0. Recording only typists within 64 characters gave 1.17 against 1.15.
- **Wrong guess: any insert beside a deletion collides.** That marked a new clause before a deleted one. It now needs deleted words on that side, or an insert strictly inside the pending deletion.
- Moves are not recognized here: the paste comes seconds after the cut, when the other user has seen the clause go.

## What else an entry costs

Selections and marks keep the version that they refer to, and follow the last entries only when they are read or those entries are discarded. That is linear in their number, which the server bounds, and constant in time.
The repair of line formats reads whole lines, so it now runs only if the pending edits change lines too. Its gain was not measured by itself.

## On a running cluster

`lattice bench closing-call --reference-sdk` ran 30 clients of each SDK in one room of 300, on a machine at a load of 40 to 90, so its latencies were invalid. CPU is that of the Node.js process, with its sockets.

| µs per entry, by interval | This SDK | 0.1.0 |
|---|---|---|
| As above, by minute | 42.9, 45.0, 44.5, 38.7, 36.3, 38.3 | 24.2, 30.6, 38.0, 34.4, 35.0, 36.9 |
| With the spans' lengths in one array, and no look at marks for a typed character, by 30 s | 42.0, 40.9, 40.9 | 26.4, 32.3, 36.8 |
| With the entries' extents in one array too, by 15 s | 36.4, 36.4, 36.0 | 27.3, 34.5, 35.2 |

The cost is flat, and the heap stayed between 5.9 and 6.4 MB per client for six minutes. It is not below that of 0.1.0, which starts lower and reaches it as its undo stack fills. The replay had predicted a gain, but it has
one copy with warm caches, and no marks. In a profile of the real room, moving the marks took an eighth of the SDK's time, and an own keystroke cost six times as much as in 0.1.0. The second row gained nothing that
these runs could show. Keeping the marks in a tree like the spans would remove their linear cost; it was not tried.
