# The SDK's cost per received entry

## Problem

In the peer harness, a room of 1,500 typists delivers 800,000 entries/s to each of 14 Node.js processes, which leaves about
1 µs per entry. `Delta.compose` on a 100 KB document takes 270 µs. A browser needs the same headroom for rendering.

## Design before the first measurement

These went in together, so their separate gains are unknown.

- An `Edit` is its leading retain plus shared, immutable components. Edits that do not touch are transformed by changing one
  integer. An edit inside a gap of a long one changes one component. The rest goes to `quill-delta`.
- Authors are cached by their encoded bytes, and a one-character edit uses preallocated components.
- The `Delta` of a change event is built on first access.
- An entry moves only its author's cursor. The other cursors are transformed when somebody reads them.

## Rope leaves

The first rope had string leaves. I estimated 0.2 to 0.3 µs per edit for them. The whole entry measured 2.9 to 3.4 µs, with 53%
of the profile in the rope and 11% in the collector. The probable cause is cache misses, because 100 copies share a process and
each edit reads one string and allocates another; I did not read hardware counters.

`npm run bench --workspace client`, first case, two runs each, on a shared machine at load average 24:

| Leaf | Longest leaf | Fan-out | µs per entry |
|---|---|---|---|
| String | 512 | 16 | 2.85, 3.12 |
| String | 1,024 | 128 | 2.60, 2.86 |
| `Uint16Array`, edited in place | 512 | 16 | 1.66, 1.76 |
| The same | 512 | 64 | 1.65, 1.68 |
| The same | 1,024 | 16 | 1.46, 1.54 |
| The same | 1,024 | 128 | 1.37, 1.42 |
| **The same** | **2,048** | **64** | **1.20, 1.35** |
| The same | 4,096 | 32 | 1.26, 1.30 |

Editing in place gained 1.3 µs by itself, and the flatter tree 0.4 µs more. A leaf stays a string until its first edit, and its
array is sized to its text, so idle and heavily formatted documents do not pay 4 KB per leaf. That final form measured 1.3 and
1.5 µs, the latter at load average 52. The aim of 1 µs was missed on this machine. The string leaves are in commit df0c2a2.

I did not try deferring the rope update until somebody reads the text: the harness times application to the local copy.

## The rope holds only logged edits

The local copy is read through the pending edits instead of being stored. Reverting rejected edits then needs no saved inverse,
which would be wrong once another user has deleted the same text, and the checksum is comparable while edits are pending.

## Left as it is

Catching up behind a pending edit of 200 inserts costs 32 µs per entry, mostly to scan and copy its 400 components, once for the
edit and once for its undo step. Catch-up yields every 8 ms, so this delays saving but does not block the page.

## Edits that change the tree, and the cost of correctness fixes

A review found that `flatMap` in `rope/branch.ts` took half of an edit's time. The benchmark could not show it: its typists
nearly always extend a leaf. Two new cases split a run with each edit, in 1,000,000 formatted characters. CPU time in µs
per edit, one run each at a load average of about 70:

| Change | Inserts in italics | Format changes |
|---|---|---|
| Before | 163 | 165 |
| A loop instead of `flatMap` | 76 | 80 |
| The leaves of one branch are replaced in place, without rebuilding the levels above | 29 | 27 |

Ordinary keystrokes gain nothing from either: 1.6 µs per entry with 100 copies, before and after. Some 60% of that is in
the rope. I guessed that moving the rest of a leaf was the cost, but a gap buffer measured 1.63 and 1.80 µs against 1.68 and
1.69, and was not kept. Mapping a position without building a `Delta`, and `isEmpty` without reading the components, had no
gain above the noise: 0.25 cores at 5,000 edits/s with 1,000 undo steps and 300 cursors, before and after.

The benchmark had stopped with the status "offline". Nothing acknowledged its own edits, so the sender left the gateway
after three timeouts. The undo steps are now acknowledged, and a catch-up announces its head, as a gateway does.

Once repaired, the catch-up of 100,000 entries behind one edit of 200 inserts did not finish in 100 s. For an edit with
more than eight hunks, the conflict detector read everything between the first and the last, here 12,000 segments, and
scanned them for most entries. It now reads only the hunks' lines, in one pass, and the case takes 20 s on the same busy
machine. That is still six times the 3.2 s from before the detector: an entry near a pending change costs time in
proportion to all segments.
