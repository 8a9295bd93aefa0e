# Random schedules through the real SDK and servers

## The problem

The detector's own tests use a model of a client. A wrong address, an edit that is composed too long, or a dismissal that a recovery drops would pass them. The SDK's tests of conflicts had used a fake gateway that finds
none, or a real cluster with sleeps, whose results depended on the machine's speed.

## Options

| Option | Verdict |
|---|---|
| The fake gateway, with the detector behind a pipe | Not built. It omits the owner's transformation, its decision to check, its storage and its failover |
| A cluster of processes | Its clock cannot be scripted, and a schedule would take its 20 s of simulated time |
| **The simulator behind a pipe** | Chosen. Gateways, sequencers, the replicated log and the coordinators are the production classes. Only the HTTP layer is left out |

The SDK gets the simulator's time through its `Runtime`. No link is faster than 10 ms, so each process may run that far ahead of the other. Each seed has a new cluster, and repeats exactly, client IDs included.

A call per step left both processes waiting for the kernel on a busy machine. The search therefore runs 32 clusters at once, which share their writes. A schedule still costs 50 to 90 ms of CPU, with no hot spot; most of it is the
simulated nodes' heartbeats, and compilation in the first minute.

## The oracle

Each letter is typed once, so it is its own tag through the real clipboard, undo, restores and wordings. The oracle reads the users' screens and the log. A fault is a word or three adjacent characters that nobody wrote from
letters that they had seen, a reverted deletion, a duplicate, or a lost format. It also requires that an undo deletes only its step's letters, and that every copy ends with the owner's list.

Limits: spaces have no identity, there are no digits, punctuation or line formats, and no copy that leaves its original. The scripted cases cover those. About two thirds of the versions are listed and checked.

## Results

The goal was 200,000 schedules with no unmarked fault. It was missed on both counts: three cores of a busy machine ran about 37 schedules a second, and the last search still found misses.

| Seeds | Build | Schedules with a miss |
|---|---|---|
| 1 to 300, in CI | Final. Their misses were fixed, or the oracle was relaxed for a documented rule | 0 |
| 1,001 to 5,500 | Before the fixes that these seeds prompted | 9 |
| 100,001 to 110,800, new | 424bc26c and "Declare a deletion beside any undo of one hunk" | **17** |

The last search had 1,745 failovers and 12,680 versions with a fault. Of its 6,114 final conflicts, 1,348 covered no fault that the oracle knows.

None of the 17 is fixed. `npm run search --workspace client -- SEED` prints a trace.

| Seeds | Miss |
|---|---|
| 103613 | A key that is typed before another user's text, while that user undoes it, joins the next word |
| 107264 | A restore of a marked version does not mark it again |
| 100008 | A restore and a redo insert the same text, and only one copy is marked |
| 103633, 103928 | An undo beside another user's line break gives a line a new first or last word. The oracle may be too strict here |
| 101176, 109856 | A deleted character returns. Cause not established |
| 101968 | A word that nobody wrote. Cause not established |
| 101769, 102193, 104524, 105796, 106056, 106140, 109027, 110554, 110581 | Three adjacent characters that nobody wrote, with a space or a line break among them. Causes not established |

Seeds 308, 4804 and 4957 of earlier searches are also open. In the first two, a restore or a choice inserts a character that another user concurrently deleted. The third restores a dismissed version with a double space.
