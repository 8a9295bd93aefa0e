# The conflict detector for declared edits

## Problem

The [earlier detector](conflict-checks.md) guessed from text what an author had seen, and where a paste came from. It had grown to 8,600 lines, and each review found new wrong results: offline `2500` to `250` against `3000` saved `3000` unmarked. In a closing call it fell behind, and the list of conflicts got `overloaded`.

Each edit now declares those two facts. An executable model of that design had one rule: two concurrent hunks that touch one character conflict. It left a fault unmarked in 13 of 200,000 schedules, and 33% of its conflicts had no fault.

## The wire format: an outline instead of addresses

The model declared the address of every removed and neighboring character. That makes each client find words, and HTTP callers and older clients need a second form anyway: a delta on an earlier version.

So a client declares only that form, and the owner rebuilds its screen by transforming its pending edits as it did. A keystroke declares 3 to 6 bytes. Addresses remain for text that returns.

The price is a chain: a screen depends on the previous edit's. If a replay starts inside a chain, `Screens` derives the pending edits backward from their logged forms. A screen that does not fit the logged entry gets a mark.

## Structure

| Choice | Reason |
|---|---|
| A persistent tree of ID runs for each version | One sequence with tombstones cannot serve every screen, because transformation orders tied inserts without regard to deleted text |
| An ID is the entry's number and an offset | Its text and its author need no lookup, and a paste of any size is one run |
| The window of versions is a cache | Opening, reaching further back and trimming are one operation: export the disputes, replay, import them |
| A conflict's ID is a label on its newest characters | It needs no state, and a stale dismissal cannot cover a later collision. Ordinals of conflicts would shift when one is dismissed |

## The rule

The oracle has tagged characters, and knows no hunks. Its schedules have two to four users, delays, disconnections, moves, undos, restores and choices. Each row is 10,000 of them.

| Version | Schedules with a miss | Conflicts | Without a fault |
|---|---|---|---|
| The model's collisions, with the product's words | 40, of which 33 were duplicates, mostly before their repair | 8,440 | 36% |
| Failed: end a collision's marks if the passage equals an author's screen | 384 | 7,276 | 29% |
| Dispute the words and triples that nobody wrote, and lost changes | 5 | 6,725 | 19% |

The second attempt failed because a screen can show a merge that its user has not noticed, so typing on ended real conflicts. The third records on each character whether its triple and its word were written. An edit recomputes only what it creates, so a mark ends exactly when its fault does, and a dismissal cannot hide a later one. Collisions now only name the parties, extend the passage and find lost changes.

Each part removed by itself, on 10,000 other schedules, before the last fixes below:

| Without | Schedules with a miss | Conflicts | Without a fault |
|---|---|---|---|
| Nothing | 0 | 6,758 | 1,361 |
| Words and triples | 3,266 | 3,717 | 779 |
| Sources | 881 | 5,878 | 1,113 |
| The caret's lost neighbor | 28 | 6,737 | 1,341 |
| Ending a fault that is rewritten | 0 | 7,074 | 1,674 |
| What the rival wrote | 0 | 6,955 | 1,553 |
| A typist's screen without the other's new keys | 0 | 6,833 | 1,434 |
| Spaces between typists | 0 | 6,816 | 1,418 |
| Repairs of equal restores and choices | 0 | 6,783 | 1,355 |
| Marking unchecked among four clients | 0 | 6,731 | 1,348 |
| Deletions that had only just appeared | 0 | 6,531 | 1,137 |
| A replacement of what another user changed | 0 | 6,594 | 1,192 |

The last two mark what the oracle cannot see: a Backspace aimed at a digit that has just gone, and `3000` over `250`. So does the later rule for a number and its unit, which added 1.4 points.

**Missed: half of 33%.** The share without a fault is 21%, and 8% for two offline users. Dropping those three rules would reach the goal, and save wrong amounts unmarked.

**Missed: no miss.** Two runs of 200,000 new schedules had 15 and 11 with a miss. Three causes are fixed: returned text counted as seen once it was deleted again, words split near an unchecked change, and a composed edit was judged on a screen that its first keys never had. Nine of the 26 remain, and no third run of that size followed. Six are a triple with a space or a line break. Three are a word: two return from an undo, and one is beside a digit group. Their seeds are 10084900, 10092468, 10104232, 10130061, 20011181, 20026324, 20076361, 20113596 and 20121215.

The oracle is more lenient than the model's in four ways, so the counts are not strictly comparable. Typists may write the spaces between their words. A restore writes the version that it restores. One marked copy covers a duplicate. A typist has seen the neighbors of its run's first key. The model's second oracle, which restated its rules pair by pair, is not ported, because those rules are gone. Instead, a batch must equal single steps, and a checkpoint must restore the same list.

## Against the earlier detector

2,000 schedules of two offline users, of which 814 end with a fault. The earlier detector ran in a cluster of `c90fd4fc`, and got each user's edits as one HTTP request. Its SDK's watchers were not run.

| Detector | Schedules with a miss | With a fault and no conflict | Conflicts | Without a fault |
|---|---|---|---|---|
| Earlier, HTTP | 45 | 12 | 1,205 | 243 |
| New, HTTP | 71 | 2 | 1,060 | 133 |
| New, declared | 0 | 0 | 1,104 | 89 |

So a client that declares nothing has fewer unmarked documents, but more faults outside a mark. The earlier code found revised moves by their text; this one marks their old position.

300 Java typists for 30 s, one cold run each on three cores of a saturated machine. The earlier detector leaves live collisions to the SDK, so it marks few of these. [The worker's entry](conflict-worker.md) has warm runs and marks per minute.

| Workload | Detector | Sequencers' cores | Open conflicts at the end |
|---|---|---|---|
| `hot-room` | Earlier | 0.51 | 1 |
| | New | 0.89 | 113 |
| `closing-call` | Earlier | 0.81 | `overloaded` |
| | New | 0.64 | 9, which cover the 3,000 shared characters |

## Cost

| Case | CPU |
|---|---|
| An entry of a recorded closing call, with every fragment checked | 700 µs, 73% of it on screens |
| The same, with text among four clients marked unchecked | 170 to 280 µs |
| A late key in 15 million characters, after 19,000 and 190,000 entries | 0.4 and 3.2 s |
| 6,000 and 60,000 replacements against one format | 0.4 and 3.0 s |

An entry in the window takes about 2.7 kB, three times the first estimate, so the replay ends at 100,000 entries instead of 200,000.

## Privacy

Treating deleted characters as letters was not enough. A test replaces all text that a user may not read by letters, digits, spaces or newlines, lets that user name old versions, and compares the marks. It found that a rival's stored neighbors depend on whitespace that has since been deleted. Such a rival now counts only by its positions.

The cost: a line format from an HTTP caller without proof of its base is marked only if the concurrent Enter was at the end of the line.
