# Checking only the edits that are near another

**Problem.** At a tenth of the peak, conflict checks took 65 µs of each keystroke: 45% of the sequencers' CPU. Once a document had a conflict, every entry had its screen rebuilt and its words read, and started a round.

## Changes

Each row is a part of one profile before and one after, in ms of the read threads for 90,000 keystrokes. The machine was saturated, and the JIT still compiling.

| Change | Before | After |
|---|---|---|
| No scan for the pending checks of level 4 unless an entry has originals | 860 | 0 |
| New entries come from memory | 146 | 91 |
| A *distant* edit, which is over 130 characters from every concurrent one, takes the log for its screen. Unless a dispute is near, its hunks are read only when a later edit comes near | 2,950 | 2,700 |
| Replays, which defer distant edits too. The second profile had no trim of a window, so this overstates the gain | 700 | 50 |
| No round for entries that need no check and are far from every conflict | 985 | 1,050 |
| All read threads | 7,100 | 4,790 |

**Missed: near zero.** The guess was that three quarters of the cost came from distant edits. But the benchmark's typists jump to each other's carets and resolve nothing, so most of it is real collisions, and listings of their conflicts. Fewer rounds gained nothing there. The next steps are an incremental listing, and fragments without allocation.

`RecentRanges` finds near changes for the event loop and for the detector. An inline format no longer counts as near everything. `DistantEditsTest` compares every version with a checker that defers nothing; 4,000 further schedules agreed.

## Failures

- A format that another user had set first is logged as an empty edit, so it had no range, and an undo missed it. Such an edit is now near everything.
- A window that starts at the oldest screen of the concurrent edits, without a margin, changed the conflicts in 1 of 150 seeds of `ConflictPropertyTest`. The margin is now shortened only to a version that is in memory. One seed of 400, number 304, still joins two conflicts that one detector keeps apart; the cause is not established.
- Marked words in an undeclared insert kept their IDs only while the marks were known, so a replay gave other conflicts. They are now copies.

## Measurements

300 Java typists in 3,000 shared characters, with a list and a freeze every 2 s. Seven servers without a warm-up and the generator shared five cores of a saturated machine. Two runs; the second shared them with a search.

| Run | Owner's cores | Lists | First list 2 s after a failover | Freezes | Freezes after the failover |
|---|---|---|---|---|---|
| With a profiler | 0.45 | 30 to 186 ms | 175 ms | Not sent | Not sent |
| Beside the search | 0.51 | 50 to 372 ms | 675 ms | 85 to 158 ms | 151 to 255 ms |

**Missed: 200 ms for every answer, and 0.4 cores.** In the first run, checks took 47% of the owner's samples: collisions and fragments 16%, screens and hunks 8%, listings and checkpoints 12%, and replays 4%.

`bench reconnect-storm --scale 0.3` read one and two snapshots in two runs, so it still fails. The cause of those reads is not established. An undeclared insert that extends the window to old deleted disputes is one candidate.
