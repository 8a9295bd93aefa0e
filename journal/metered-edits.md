# Metered edits

## Problem

An owner estimated an edit's cost from its bytes, its components and the document's runs, and added them. A model tester found four edits of under 100 kB that took seconds to minutes, because those costs multiply ([marks](bugs/suggester-marks-stall-owner.md), [line breaks](bugs/suggested-line-break-reads-paragraph.md), [tracking](bugs/suggested-format-ends-gateway.md)).

## Design

- **Charge, then stop.** The rules and the rope charge a `Meter` before each step. An attempt on the event loop ends at its budget, and starts again on another thread, where the meter only checks that the caller still waits. Both change nothing until they succeed. The wasted attempt counts toward the user's share of the loop. Only the transformation is still estimated, now with its attributes.
- **No new limit on work.** Unequal consecutive results of a format are different runs, so their sum is a lower bound of the document's format bytes (`RunFormatter`). An edit whose cost is a product therefore reaches the existing limit after 8 MB of work.
- **One result per run.** A run spans leaves, lines and pieces. Each computation on its attributes keeps its last result, a set keeps its parsed marks, and large sets are interned weakly. Before, a mark of 92 kB on a long run was hashed once per leaf, on every replica.
- **Nearby changes are one replacement** (`RopeEditor`). Each had copied a leaf with up to 1,024 runs.
- **Users take turns in a document.** After a costly edit, its user's queued edits go behind the others.

## Options

| Option | Result |
|---|---|
| A better estimate | It needs a term for each product, and missed four |
| Apply first, and then check a suggester's edit | The limit would come first, but the check needs the earlier content, and a snapshot flushes the keystroke buffers |
| A hash table of results per edit | Attribute hashes can be made to collide. The last result suffices, because runs are visited in order |
| A lazy newline flag in the rope | The first search after a load would scan the document on the loop |
| Refusing a long list of suggestions | One mark of a suggester would hide the list from everyone. Sharing the texts answers it |

## Measurements

The best of seven repetitions in each of three alternating processes, on a busy machine, with a document of 360,000 characters:

| Work | 0.5.0 | Now |
|---|---|---|
| Rules for 100,000 adjacent marks | 66 to 146 ms | 16 to 17 ms |
| Applying them | 467 to 797 ms | 53 to 64 ms |
| A suggested line break, checked and applied | 2.7 to 2.9 µs | 1.1 to 2.3 µs |
| An insert into the rope | 0.58 to 0.62 µs | 0.63 to 0.74 µs. An owner buffers most keystrokes before the rope |

With gateways of 820 MiB and sequencers of 1 GiB, four users at once listed 576,000 suggestions (413), a list of 96 MB (200 or 503), and one of short overlapping runs (413). Other cases were 15,000,000 lines with 60 marks, 400,000 runs, and a rejection of 366,000 components. No node exited. Other documents' edits waited at most 270 ms, but once 2.3 s, which a second run did not repeat.

The growth tests allow 120 allocated bytes per byte of input and result. On 0.5.0, 13 of 20 cases fail, with the largest inputs reduced.

## Unmetered jobs

Every use of `Job.createUnmetered` and `NO_USER` outside conflicts, comments and streams was read. One was wrong: a costly HTTP edit did not use its request's job. The others are point reads, the node's own sweeps and loads, the editor's static files, or work that already takes turns under its user's name.

## What remains

A document's other edits wait while one costly edit is prepared, about 1 s at the limits, and up to 2 s more if its user's thread is busy with another document. A stream's costly edit is finished even if its sender disconnects.
