# Keystroke to paint with 300 typists

Targets at 300,000 characters: a remote p99 under 200 ms and a local median under 50 ms. docs/editor.md gives the method.
All runs shared a 32-core machine with other work, at load averages of 21 to 96, so small differences mean nothing.

## Result

At `e190b35`, 30 s each, in ms:

| Characters | Load average | Acknowledgement p99 | Remote p50 | Remote p99 | Local p50 |
|---|---|---|---|---|---|
| 30,000 | 37 | 27 | 44 | 116 | 23 |
| 300,000 | 34, 33, 21 | 26, 27, 27 | 87, 75, 82 | 177, 173, 185 | 38, 35, 36 |
| 1,000,000 | 30 | 27 | 192 | 405 | 72 |

The targets are met at 300,000 with little margin, and would be missed at 1,000,000.

## Changes to the editor

Main-thread CPU per frame under the hot room's load, one 5 s sample each.

| Change | Size | Before | After |
|---|---|---|---|
| An insert within a line uses an inline slice. An open slice made ProseMirror revalidate all lines | 1,000,000 | `applyInserts` 14.3 ms, in frames of 65 ms | 2.8 ms, in frames of 42 ms (with the next change) |
| The outline no longer uses the clauses' attribute name. Its selectors on that attribute restyled every renumbered clause | 300,000 | Style 0.5 ms | 0.1 ms |
| Removing the outline (not kept) | 300,000 | 10.3 ms | 9.7 ms |
| Not writing clause numbers (not kept) | 300,000 | 10.3 ms | 12.6 ms: noise exceeded any gain |
| Spell checking off (not kept) | 300,000 | 12.5 ms | 13.6 ms |

## The first recorder disturbed the measurement

The first full runs at 300,000 gave a remote p99 of 426 and 272 ms and a local median of 76 and 78 ms, although a
profile showed 58 frames a second. I blamed the busy machine, then font fallback for the probe's characters. Both were
wrong: the medians did not fall with the load, and a trace gave font fallback 0.2 s of 6 s.

The recorder resized an element in every frame to get a callback after the editor's, which added a pass of layout and
intersection checks over all lines. It then took the time in a message task. Frames took 28 ms while local keys took
76 ms, so that task evidently waited behind further frames. The recorder now adds no layout, and takes the time at the
first task or the next frame, whichever comes first. The editor did not change between those runs and the result above.
I did not measure the two corrections separately.

## What remains

At 1,000,000 characters (3,000 lines) a frame takes about 40 ms, nearly all of it proportional to the line count:
intersection checks for `content-visibility` 7 ms, layout 5, paint and pre-paint 6, hit testing under the resting mouse 4,
clause numbers 4, applying the edits 3, ProseMirror's view update 2. Removing that needs a DOM that holds only the lines near
the viewport, which gives up the browser's find, printing and screen reader access to the rest. It was not built.

A later trace at that size, on six busy cores, looked for a cheaper gain. Script took 24 ms of a 69 ms frame, and its two largest parts, clause numbers and applying the edits, were 8% and 7% of the thread.
I had guessed that frames starved the socket's tasks. They run after every frame, except those that follow a key event. Nothing was changed.

The earlier figures mostly measured the shared machine. On an idle one, alternating, the remote p99 at 300,000 characters was 81, 88 and 108 ms for release 0.1.0, and 75, 90 and 138 ms for `57f7b0a`.
