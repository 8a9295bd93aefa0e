# Conflict work after an owner change

## Problem

On real machines at the whole peak, owners changed under load, and keystrokes then waited over 20 s. The sequencers read 110,000 to 180,000 stored entries a second. In two profiles, conflict checks were 27% of all samples, and replays a third of that.
A worker's load shared four threads with opens, and a check for which a request waited could take any read thread.

## Causes and changes

| Cause | Change | Gain by itself |
|---|---|---|
| The first undeclared insert of two characters replayed up to 20,000 entries, back to the oldest deletion of disputed text. A lagging client composes its keys, so every room had one at once | `OldDeletions` reads those entries without checking them, and keeps the hash and the marked words of each such deletion. Only an insert that can repeat one causes the replay | 457 of the checks' 2,597 samples were these replays. A test counts under 2,000 units of work after 2,000 entries |
| A conflict that had only moved was stored again after 4,096 entries, all of which a new owner had to check | After 256, in a round that runs anyway | A sixteenth of the entries in the worst case. Calculated |
| Conflict work ran in the classes of opens and of small reads, on up to 14 threads | It has three classes of its own, with two threads each: for rounds, for awaited rounds, and for one user's costly edits | Not measured |

## A wrong guess

I first replayed only back to the deletion that an insert matches. A test with 50 equal conflicts failed at the 26th: in the shorter replay, an earlier revert lacked its own deletion, and took the characters of another.
A match therefore still replays as far as before.

## A rule that depended on the window

Simulator seed 110201877 gave one conflict another ID than a single detector, with and without these changes. A key extended a passage if its left neighbor was its client's own text of any age, which a short window cannot know. The rule now takes only entries after the key's `seenSeq`.

## Checks that grew with lag

On real machines, the read threads doubled their CPU at an equal edit rate once commits took 300 ms. In a local run of three typists per document, 15% of the entries were checked at a p99 of 440 ms and 5% at 230 ms, although 1.5% are near another typist.

A trace showed one cause. A lagging client composes its keys, also across a jump of its caret. `RecentRanges` took all text between the two changes for changed, and widened every other range in it, so no edit there was distant until `seenSeq` had passed.
`ChangeSpan` now splits such an entry, for the owner's filter, the detector, the listing and the announcements. `DistantEditsTest` compares that with a checker that defers nothing; 450 further seeds agreed.
Recorded rooms without such entries give the same conflicts at the same cost, so the detector's cost there has other causes: a run of keys keeps its first `seenSeq`, and 99.8% of a hot room's entries need a check.

A round for which no request waits is also postponed while loads are queued, or half of the small reads' permits are taken.

## What a takeover reads

With the first three changes, a takeover of 28 shards on real machines still read 100,000 stored entries a second for 10 s, and the return of a site about 9 million entries.

I ran a seventh of that takeover on three shared cores: three sequencers with 2,700 keystrokes/s from clients 80 ms away, in one room of 100 typists, 40 documents of 5 or more and 700 small ones. The room's owner was killed after 80 s.
A temporary patch logged each read's CPU, wait and callers. In the next 12 s:

| Cause | Entries | Change |
|---|---|---|
| Loads of about 270 documents | 57,000 | None; see below |
| Checks that build a version from a snapshot: the checkpoint's, and one for each extension of the window | 84,000 | A load keeps the versions 160, 640 and 2,560 entries before its end (`VersionSeries`), and a checker keeps those of its own last read. A first round waits for the load |
| `OldDeletions` | 71,000 | Deleted. The checkpoint has a `DisputedDeletion` for each deletion of disputed text: its length, hash, user and marked words |
| Replays of a window | 24,000 | None |

Two suspects were innocent: a document with only idle readers is not loaded, and no check precedes a first keystroke.
A third was real. Loads shared the queue of lookups, so a typist whose document had loaded waited again for its client's row, behind all other loads, and so did opens. They now have the class `SMALL_LOAD`.

`TakeoverWorkTest` counts each effect by itself:

| Case | Before | After |
|---|---|---|
| Entries read for a document with 3,000 in its tail, an open conflict and a deleted one | 8,963 | Under 4,500 |
| Snapshots read for three checks that reach ever further back | 4 | 1 |
| Snapshots read for a pending check beside a load | 1 | 0 |
| Loads of 1,000 that precede a new client's first edit and a creation | 1,000 | Under 500 |

Four pairs of cluster runs, old and new alternately, at a load average of 70 to 107. The first pair lacks the wait for the load:

| | Before | After |
|---|---|---|
| Thousands of entries that checks read | 167, 76, 63, 153 | 88, 75, 58, 83 |
| Snapshots that checks read | 44, 42, 34, 50 | 25, 14, 11, 13 |
| Longest wait for a client's row, ms | 163, 36, 82, 70 | 26, 64, 25, 53 |
| First to 90% of the loads, ms | 233, 135, 138, 237 | 172, 199, 252, 133 |
| Longest pause, ms | 916, 593, 675, 1,029 | 712, 870, 1,454, 696 |

**The checks' reads fell by a third, and the pause did not measurably.** It follows the machine: the first load, which no change affects, ended 177 to 527 ms after the kill. In the run of 1,454 ms, the generator lagged by up to 350 ms from 14 s before the kill.

**I was wrong to take entries for the cost.** Reading and applying one takes 0.4 to 2 µs, and a load 0.3 to 0.6 ms in all, with a flat profile. Replaying one through the detector takes 10 to 30 µs. A sequencer's 1,900 active documents thus need about 1.4 s of CPU, shared among its successors, and a hot room up to 0.75 s more.

### More snapshots

A load replays 875 entries on average once histories are long. The commit "Try four times as many snapshots" shortened that, and the next one removed it. 1,000 contracts with 5,000 keystrokes each, through `DocumentApplier` into RocksDB; three alternating runs:

| Interval | Entries replayed | Load, µs | A replica's CPU per entry, µs | Disk, MB |
|---|---|---|---|---|
| As before (chosen) | 875 | 708, 771, 816 | 3.8, 4.5, 4.3 | 66 |
| A quarter | 232 | 496, 424, 401 | 6.0, 7.0, 7.5 | 91 |

It would save 0.5 s of CPU per takeover, and cost each sequencer 0.05 cores at all times. A snapshot at each planned handover was not built: writing it costs the successor the same replay.

### Differences from a single detector

A random test of undeclared cuts and pastes, with a new owner after each edit, differed from a single detector in 38 of 10,000 seeds with `OldDeletions`; see [the bug](bugs/new-owner-misses-repeated-cut.md). It differs in 6 with the summaries, 4 of them new.
In those, a user pastes *undisputed* text that was cut before the window into a marked word. The new owner takes it for typed text, which can end that mark. The earlier code had the same gap, unless it happened to replay for another reason. I thought that closing it needs a hash of every deletion, but [a short replay](bugs/new-owner-ends-mark-at-paste.md) fixed all six.
Without such pastes, the first difference is at seed 8,300, where the new owner has one more mark. 2,300 new simulator seeds, from 714160000, found none.

## Open

- **Missed: a takeover in 0.5 s** on these cores, with clients 80 ms away. Real machines were not measured with these changes.
- In a hot room, some undeclared insert soon matches a summary, and the window is then replayed by up to 20,000 entries. The SDK declares its sources, and causes no such replay.
- A version just before the latest snapshot is built from the last *retained* one, up to eight intervals back: 39,000 entries and 37 ms in one hot room. Keeping the previous snapshot would cost one more copy of each edited document.
