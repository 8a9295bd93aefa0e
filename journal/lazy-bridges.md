# Building bridges on demand

## Problem

A pipelined edit follows its client's unacknowledged edits, so the owner needs a bridge: other clients' entries, transformed
past those edits. The textbook algorithm copies and transforms the concurrent entries for every edit. At 5 keys/s a
typist's previous edit is nearly always acknowledged before the next, and that bridge is never read.

## Options

1,500 typists make single-character edits at random positions, each a fixed number of entries behind. Time per edit for
transformation alone, one run on a busy shared machine (JDK 17):

| Entries behind | Edits that need a bridge | `Delta` objects, no bridge at all | Eager bridge, packed | Lazy bridge, packed |
|---|---|---|---|---|
| 30 | 1% | 0.58 µs | 0.62 µs | 0.39 µs |
| 300 | 18% | 3.6 µs | 4.3 µs | 2.8 µs |
| 2,000 | 73% | 28 µs | 25 µs | 32 µs |

The first column is a lower bound for the first version, a ring of `Delta` objects. `TransformBuffer`, which packs a
keystroke into a long, replaced it before it was published.

## Choice

Lazy. `Bridge` keeps the client's last edit and its base, and transforms the entries between them only when the next edit
needs them. The gain of 35% is smaller than expected, and it becomes a loss of 30% when most edits are pipelined, because
those entries are then visited twice. At 7,500 edits/s and 300 behind, either variant takes 2 to 3% of a core.

Memory and simplicity decided it. A typist that is not pipelining holds one delta instead of a buffer. A bridge is
immutable, so an edit that is prepared on another thread and then refused leaves nothing to undo.

A bridge now holds pending edits instead of entries; see [hot-room-collapse.md](hot-room-collapse.md).
