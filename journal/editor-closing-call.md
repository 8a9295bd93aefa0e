# The browser in a closing call

## The problem

With 300 typists in a few clauses that are all on screen, a remote keystroke took a p99 of 261 to 301 ms to paint in 300,000 characters, and 486 to 609 ms in
1,000,000, against targets of 100 and 200. The main thread was 90% busy, remote keys waited three times as long as local ones, and pacing the renders had not helped.

Except under "Result", figures are from Chromium traces of 3 to 6 s, with the browser on four cores of a machine at a load average of 30 to 100. Frame costs are
main-thread CPU time. Only neighboring runs are comparable, and differences under 20% are noise.

## Why remote keys waited longer

The order of tasks in a trace showed it. Chromium handles a key event right after a frame, and then runs no socket task until it has painted that key. Key down and
key up each do this. A message that arrives at the start of a frame therefore waits for that frame, for up to two more that cannot show it, and for its own. A local key waits for
two. The p99 was about seven mean frames, so only cheaper frames help, and pacing cannot.

The SDK added a fifth frame to some messages. Its inbox yielded after 8 ms of work, however long ago that work was done, and a busy page runs a frame first. The time between messages now counts against the 8 ms.

## The measurement

The schedule, the server's leg and the paint time were honest: a paint is timed at the first task or frame after it, which can only overstate. But the benchmark
forced a full collection to measure the heap, which stopped the page for 559 ms at 1,000,000 characters. In an interval of 15 s that is 4% of the keys, so it alone set the p99.
The two typists now skip their keys from 500 ms before that collection until 500 ms after it. The other 300 go on. It was not the whole cause: without any
forced collection, the p99 was still 209 ms and 522 ms.

## Where a frame went

| ms per frame | 300,000 characters, 880 lines | 1,000,000 characters, 3,000 lines |
|---|---|---|
| Script, without forced layout | 7 | 9 |
| Style and layout | 7 | 10 |
| Intersections for `content-visibility` | 3.3 | 14.9 |
| Pre-paint, paint and commit | 7 | 12 |
| Hit test under the resting mouse | 1.6 | 3.3 |
| Messages, with the SDK | 1.4 | 2.6 |
| All, with keys and timers | 31 | 60 |

The second column already has the first two changes below. Long paragraphs and their spans were a wrong guess: shaping text took 1 ms.

## Options

| Change | Size | Frame before | After | Kept |
|---|---|---|---|---|
| The inbox, as above | 1,000,000 | 52 | 70: noise | Yes. The needless yields left the trace |
| Conflict highlights join the transaction of the remote edits. Their own had been 15% of the thread, with a second layout | 1,000,000 | Script 12.9 and 17.4 | 12.6 | Yes |
| No `content-visibility` | 1,000,000 | 55 | 135 | No: renumbering lays out every clause |
| That, with `contain: content` on lines | 1,000,000 | 55 | 173 | No |
| That, with no positioned line or number | 1,000,000 | 55 | 180 | No |
| `content-visibility: hidden` on distant lines, by a selector | 1,000,000 | 55; intersections 14.9 | 63; 2.5 | No: the other visits remain, and find would not work |
| **Groups of lines as slots of a shadow tree** | 1,000,000 | 55; p99 367 | 31; p99 258 | Yes |
| The same groups for the outline's 500 entries | 1,000,000 | Intersections 2.9 | 0.6 | Yes |
| Remote carets keep their elements | | | Not timed alone | Yes |
| All of these, in groups of 32 | 300,000 | 45; p99 422 | 19.1; p99 177 | |
| No `content-visibility` within a group | 300,000 | 19.1 | 19.7 | Yes, for jumps |
| Groups of 16 | 300,000 | 19.7; p99 169 | 18.5; p99 157 | Yes |
| Renumbering skipped clauses later | | 2% of the thread at 300,000, and 6% at 1,000,000 | Not built | A jump would show a wrong clause number |

## Groups, a second time

[Groups were removed once](editor-frame-cost.md), because they were elements between `.lattice-document` and its paragraphs. Slots had been rejected then, because a line that the browser creates would have
none. But the first slot has no name, so it displays any new line until the plugin assigns it. A line keeps its slot, and a group is split at twice its size.

- **The shadow root is closed.** Playwright's selectors enter an open one, so `.lattice-document > *` also matched the slots.
- **Firefox has no groups.** Up and Shift+Down at the edge of a group moved its caret to the wrong line. Safari has none because it is untested. Both have the other changes.
- **A jump missed its line by up to 1,400 pixels** while lines were skipped within groups, since they got their heights a frame after the group. Without that, seven jumps in each of two documents ended within 2 pixels of where they end without groups.

## The SDK and the owner

A profile of the SDK's processes beside 0.1.0's had 1,316 busy samples against 1,065. Applying entries was cheaper than in 0.1.0. The excess was marks: about 170 samples for HTTP requests, at 0.75 a second for each
client, and 60 for moving the marks. About half of the requests reported a collision inside a mark that already named ten users or more. The SDK now sends none inside a mark with the full 16, which the owner would
merge without a change, and builds no hunks to move a mark past a plain insert or deletion. Sending marks on the stream would remove nearly all of the rest. It needs a message type with its own acknowledgement, and was not built.

In the owner, 143 of 192 Java samples read the text of new marks. Each of five rounds a second decoded a snapshot and replayed all entries since. The mark table now keeps the
last version that it read, through a soft reference, and replays only the entries after it.
Its read threads then took 0.04 cores. They took 0.61 in a run whose clients had stalled for over 2 s, probably for the checks of late edits; that run was not profiled.

## Result

One run of `closing-call` for each size, 45 s after a warm-up of 10 s, on the shared machine at a load average of 60 to 65. No quiet machine was available. The first run is invalid for generator lag.

| | Target | Before, on a quiet machine | After, by interval of 15 s |
|---|---|---|---|
| Remote p99 in 300,000 characters, ms | 100 | 261 to 301 | 216, 147, 140, while SDK clients had 435, 115, 122 |
| Remote p99 in 1,000,000 characters, ms | 200 | 486 to 609 | 218, 184, 232, while SDK clients had 63, 36, 45 |
| The SDK's CPU per entry, µs | That of 0.1.0 | 38.8 against 34.9 | 33.4, 32.1, 31.9 against 28.7, 30.8, 31.1 |
| The sequencers' cores | | 1.39 | 0.55 and 0.66, with other changes to the sequencer |

The targets are not shown to be met. A frame that has edits still takes longer than the display's 16.7 ms, so the thread stays busy. With frames under that, the wait
would be at most four of them, or about 80 ms with the servers. What remains is spread evenly: paint and commit 17%, style and layout 20%, ProseMirror's update 7%, composing the buffer 4.5%, the carets 4.6% and the SDK 4%.

[Three later runs](performance-0.3.0.md#a-short-closing-call) on a machine without other jobs met the target in 1,000,000 characters each time. In 300,000 only the run in which the host withheld the least CPU met it.
