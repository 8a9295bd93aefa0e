# The conflict detector as a function of the log

**Problem.** [A busy sequencer's heap grew without a bound](sequencer-live-heap.md), and no detector could be discarded, because a reloaded one gave other results. A review by a model found why: the running detector depended on the length of its rounds, on the versions that its owner had cached, on lossy checkpoints at arbitrary times, and on earlier listings. Its prototype introduced the segments below.

## Design

- **Segments.** At the end of a segment the running detector continues from its own encoded checkpoint, as a new owner does. Entries are checked one at a time, and no decision reads a cache. A reload therefore executes the same calls on the same inputs.
- **The entries end a segment** after 1,024 of them, or twice the longest distance to a version that they name, up to 32,768; after its window has grown by twice its last replay, between 16 and 64 MiB; or after 6 s of work. One expensive entry does not count, and a duplicate that awaits its repair postpones the end.
- **The owner ends one** for a dismissal, an added mark, a freeze, or a second without edits. It logs that end before it publishes a later result, so the result still follows from the log.
- **The log names the start without a new format.** It is the last checkpoint if that has marked text, and otherwise the version before the pending checks. So a check counts as completed only when its segment has ended. An owner of 0.5.0 loads the same start by its own rule.
- **Replays** stop at 192 MiB of estimated heap or 6 s of counted work. The edit is then marked unchecked, and later replays of that segment may try only half the distance. Both figures follow from the entries, not from the node's heap.
- **The budget.** `DetectorCache` releases windows after each task, inactive ones first and otherwise the newcomer. A released detector waits up to 4 s for its next unrequested round, which amortizes its reload. The queues have a tenth of the budget.
- **Shares.** A task on the shared threads stops after 0.3 s of counted work, and is repeated within the share of the user whose entry it had reached.

## Options

| Option | Result |
|---|---|
| Ends only where the entries say, on a grid | Not built. Every load of an idle document would check up to a segment again, and an owner of 0.5.0 would skip the conflicts of a segment whose checks count as completed |
| An idle end after 10 s, when 0.5.0 dropped its window | Keeps more screens, but failed the simulator's 2 s for completed checks and a takeover's read limit. Instead, an entry beside a conflict of up to 512 entries' age replays its screens |
| Estimating a replay beforehand | Reads each entry twice, and misses touches, which can grow faster than the entries. Stopping the replay needs one mechanism |
| A fixed margin of 128 entries | Costs a snapshot in a quiet document, and 6 s for an edit two versions behind large ones. The margin now ends at the oldest version that its entries name |
| Segments of 512 entries | No less heap in the run below, and more checkpoints |
| Evicting the least recently used window | Not built. Busy rooms take turns, so every round would be a reload |

## Measurements

`peak`'s mix at 2,450 records/s on three sequencers with 512 MiB, an eighth of the documented load and heap, with Java clients. One run each, on six shared cores. The live heap is from `jcmd GC.class_histogram`.

| Build | Live heap per node, MiB | Stored entries read per record, after 330 s |
|---|---|---|
| Segments, and a budget of an eighth of the heap | 60 to 91 | 31, rising |
| A surrogate pair is one key, also for a Backspace | 63 to 92 | 11, rising |
| The versions that were read are kept | 56 to 89 | 4 to 7, rising |
| A budget of a quarter, and cached entries | 60 to 129 | 0.35 |

The last run lasted 900 s, beside other clusters on the same cores, and evicted nodes several times. Between the owner changes it read 0.3 to 0.7 entries per record. The mean live heap of all three nodes was 282 MiB in the middle third and 305 MiB in the last, and the reads were 1.97 and 2.74 with those changes. **The detectors were still growing,** probably with the marks that these clients never resolve, and reached their budget after about 800 s. Releases then raised the reads to between 1.2 and 3.3.
A rolling upgrade from 0.5.0 at level 5, with a rollback and with kills, changed no list of nine documents in five steps.

**Wrong guesses.** That the prototype's index of cuts would remove the long replays: most came from the Backspace of a disputed emoji, which counted as a cut of two characters. That replays caused the remaining reads: two thirds of them built a window's base from a snapshot up to eight intervals earlier. That an eighth of the heap was enough: hot rooms were released about once a second, and each reload read its segment again.

## An hour of typing

The same load for 3,600 s, on `c6dbb1eb` and four cores of an overloaded host. [The manual](../docs/performance.md#an-hour-of-typing) has the totals.

| Minute | Live heap per node, MiB | Its detectors, MiB | Reads per record | Server cores |
|---|---|---|---|---|
| 5 | 66 to 98 | 35 to 68 | 0.44 | 1.3 |
| 13 | 96 to 111 | 68 to 78 | 1.15 | 1.4 |
| 25 | 116 to 133 | 74 to 113 | 0.56 | 1.6 |
| 33 | 127 to 141 | 74 to 103 | 4.2 | 1.8 |
| 42 | 95 to 160 | 45 to 116 | 19 | 2.6 |

No node exited, and their logs have 18 lines about evictions. The p99 of the whole run was 201 to 224 ms, against about 55 in the first minutes.
**The budget bounds the heap, but the detectors still grow until they reach it,** here after 28 minutes. From then on, each release costs a reload. What grows was not identified; the unresolved marks are the suspect. The reads did not rise further in the last 15 minutes, where they varied between 6 and 31.

## Costs

- A failover checks up to one segment again, and a dismissal or an added mark in a busy room replays its lookback.
- A checkpoint has up to 16,000 runs instead of 4,000, but a busy room logs one per segment instead of one a second.
- Each running task is outside the budget, with at most its window and one replay.
- Owners of 0.5.0 have other limits, so a failover during that upgrade can still change a mark.
- Below feature level 5, a load also checks up to 4,096 entries of an earlier owner again, which depends on its version.
