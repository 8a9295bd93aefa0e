# Keystroke to paint with 300 typists

The first targets at 300,000 characters: a remote p99 under 200 ms and a local median under 50 ms. docs/contributors/benchmarks.md gives the method.
All runs shared a 32-core machine with other work, at load averages of 21 to 96, so small differences mean nothing.

## First result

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

## The cost per line

At 1,000,000 characters (3,000 lines) a frame takes about 40 ms, nearly all of it proportional to the line count:
intersection checks for `content-visibility` 7 ms, layout 5, paint and pre-paint 6, hit testing under the resting mouse 4,
clause numbers 4, applying the edits 3, ProseMirror's view update 2. Removing that needs a DOM that holds only the lines near
the viewport, which gives up the browser's find, printing and screen reader access to the rest. It was not built.

A later trace at that size, on six busy cores, looked for a cheaper gain. Script took 24 ms of a 69 ms frame, and its two largest parts, clause numbers and applying the edits, were 8% and 7% of the thread.
I had guessed that frames starved the socket's tasks. They run after every frame, except those that follow a key event. Nothing was changed.

The earlier figures mostly measured the shared machine. On an idle one, alternating, the remote p99 at 300,000 characters was 81, 88 and 108 ms for release 0.1.0, and 75, 90 and 138 ms for `57f7b0a`.

## Groups of lines (tried and removed)

The targets were then raised to a remote p99 of 100 ms at 300,000 characters and 200 ms at 1,000,000. The benchmark had
meanwhile become easier: the editor lists only clients that send presence, and the load generator sent none. It now
does (`sendsPresence`), and the benchmark fails unless the page lists all typists.

A trace at 1,000,000 characters gave script only a third of a frame, so no change to script could have halved it. The
rest was the browser visiting 3,000 elements, although it skipped their content. It has to skip them in groups, but
ProseMirror requires a node's children to be the children of its element.

| Design | Why or why not |
|---|---|
| A DOM of the viewport only | Gives up find, printing and screen readers. Not built |
| A group node in the schema | Changes every position and command. Not built |
| Slots in a shadow tree | The DOM stays flat, but a line that the browser creates while editing would have no slot. Not built |
| **A mark on block nodes** | ProseMirror wraps neighbors with an equal mark in one element, and a mark takes no position |

Each change by itself, as main-thread CPU time in ms per frame. Each row is one 5 s trace of both builds at once, on
the same document of 1,000,000 characters, at load averages of 38 to 120. Rows are not comparable with each other, and
differences under 1 ms mean little.

| Change | Before | After |
|---|---|---|
| Clause numbers are not read back from the DOM, and unchanged conflict highlights cause no second update | 62.5; script 22.7 | 61.1; script 19.7 |
| **Groups of 32 lines** | 62.1; intersections 8.3, layout 8.4, hit test 3.8 | 30.3; 0.3, 3.2, 0.3 |
| No `content-visibility` on the lines within a group | 30.3 | 30.7 |
| `content-visibility` on the outline's entries | 20.1; six longest tasks 55 to 97 | 19.7; 31 to 49 |
| One pass over the lines for all of a frame's edits | 19.7; script 8.2 | 17.2; script 7.0 |
| No walk over the lines unless one was drawn or formatted | 17.2; script 7.0 | 17.2; script 6.8 |

The outline hardly changed the mean but set the tail: twice a second, a new clause restyled all 500 entries.

Groups cost a short, crowded document something, because every line of a visible group is laid out. With 300 typists in
30,000 characters, a frame went from 16.5 to 19.0 ms. A keystroke in a group also makes ProseMirror parse the whole group.

### Result

Three alternating runs on a fresh 32-core AMD EPYC virtual machine, 20 s each, both sizes at once on separate clusters.
The host was shared: the last column is how long the virtual CPUs waited for it in a run of 70 s. Remote p99 in ms:

| Commit | 300,000 | 1,000,000 | CPU wait in s |
|---|---|---|---|
| `24faa12` | 109, 180, 64 | 258, 357, 139 | 107, 214, 0 |
| With the changes above, but `content-visibility` still within groups | 82, 57, 55 | 77, 61, 72 | 192, 55, 13 |

The release meets both targets on an idle host, so much of its published tail was the host. In that run its median at
1,000,000 was 63 ms, against 28 now. The new commit also has faster acknowledgements (median 8 to 9 ms, against 10 to 28).
The load generator exited with an error after one of each commit's six measurements, and I did not capture why.

### What groups broke

The browser tests were also run with groups of one line. 123 of 124 passed; the other compares the markup of two
windows, whose group boundaries depend on their history. New tests in `long-document.test.ts` found two faults.

- **A composition was committed twice** (`lini你好ne`) if one frame added or removed many lines above it and changed one
  below. ProseMirror matches unchanged lines from the end, and otherwise looks only a few ahead, so it reused the
  composition's element. The two sides are now rendered in turn. One case remains untested and probably fails: a
  frame that deletes more than three groups and also changes the first line of the composition's group.
- **A jump to a line missed it** by 660 pixels. Lines skipped within a group got their heights a frame after the group,
  and a fixed estimate of a group's height left an error of 300. The estimate now comes from the text, and the error
  was 1 pixel. It assumes the page's full width, so the participant list scrolls a second time.

### After those corrections

Commit `2a070e8`, three runs of 15 s, with three documents at once on separate clusters, which loads the machine more
than the comparison above. The real contract is the ILPA model limited partnership agreement: 235,566 characters in 853 lines.
Remote p99 in ms, with the acknowledgement's p99 in parentheses:

| CPU wait in s | 300,000 | 1,000,000 | Real contract |
|---|---|---|---|
| 486 | 205 (134) | 190 (66) | 192 (91) |
| 196 | 77 (27) | 91 (20) | 71 (29) |
| 3 | 62 (15) | 72 (16) | 59 (19) |

The first run misses the target at 300,000. The load generator exited with an error in all of it, and at 1,000,000 in the second.

### Why groups were removed

The editor's DOM structure is a public interface: `.lattice-document` has one child element per paragraph. Groups broke
it in every document of more than 64 lines, and with it any style sheet or script that reads those children. The browser
tests did not report this, because their selector for lines was changed along with the editor. `long-document.test.ts`
now asserts the structure, and the tests select lines as children again.

The mark, its step and its plugin are gone, and every line has `content-visibility` again. The figures with groups above
therefore do not describe the editor. These changes did not depend on groups and remain: less work per frame in clause
numbers, the outline and the conflict highlight; one pass over the lines for a frame's edits; rendering the two sides of
a composition in turn; and redrawing remote cursors when skipped lines get their heights.

### Without groups

`e1f2de7` alternating with `24faa12` on a nearly idle host, 15 s, both sizes at once. Remote p99 in ms:

| Commit | 300,000 | 1,000,000 |
|---|---|---|
| `e1f2de7` | 81, 75, 72 | 164, 183, 149 |
| `24faa12` | 81, 97, 75 | 206, 206, 157 |

The ranges overlap. The whole benchmark took 696 CPU seconds against 518, for a reason that was not found.
