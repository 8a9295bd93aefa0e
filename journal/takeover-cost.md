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

## Open

**Missed: a takeover in 0.5 s.** On real machines with the first three changes, a takeover of 28 shards still read 100,000 stored entries a second for 10 s, and the return of a site about 9 million entries. No profile covers those seconds.
Each load replays the entries after its snapshot, and `OldDeletions` reads up to 20,000 for each document with deleted disputes. Storing those hashes and words in the checkpoint would remove the second part.
