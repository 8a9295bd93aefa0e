# The detector's cost in a busy room

**Problem.** With 300 typists in one document, the detector was the largest avoidable CPU of a sequencer, and made over half of its garbage. A conflict list took up to 700 ms. On real machines with distant clients, the owners of such rooms ran out of CPU.

## Method

A sequencer logged the entries and declarations of `closing-call` and `hot-room`, 61,000 each, and of `hot-room` at a round trip of 300 ms. A harness replayed them in rounds as the worker does, with the sequencer's inlining limits. It reports the thread's CPU after a warm pass, and a digest of every list, which the first four changes and the last kept equal. The others move the moment at which a window is replaced, and a checkpoint of over 2,000 runs then merges them.

**Roofline.** An entry needs one rope edit for its version, one for the text, about two slices and 50 lookups: 5 to 10 µs with cache misses. A real collision reads the fragments of up to seven screens, about 40 µs. One entry in eight collides in the hot room, and nine in ten do in the closing call, where most are marked without fragments. That suggests 12 and 25 µs.

## Changes

Each row adds to those above it, and is one run on a machine whose load changed by a factor of two, so differences under 15% mean little.

| Change | Closing call, µs | Hot room, µs | kB allocated | Other gain |
|---|---|---|---|---|
| Before | 115 | 65 | 96; 61 | |
| `IdMap` has a slot for each entry, and sorted arrays instead of boxed trees | 98 | 58 | 88; 59 | Listing takes half |
| `IdRope` is a B-tree, and a slice has its size in advance | 93 | 53 | 65; 43 | |
| A link to the last deferred edit, instead of a walk over 10 s of each near client's keys | 59 | 43 | 60; 43 | That walk grew with lag |
| Only new fragments become objects | 61 | 40 | 54; 38 | |
| A replay defers an edit unless its *screen* differs from the log | | | | At 300 ms, the longest round fell from 416 to 319 ms |
| The next window follows the entries, instead of a replay | | | | From 319 to 116 ms, and no read of storage |
| One version in 64, one touch for a word, no map of edit IDs | | | | With the deferral, a hot room retains 1.3 kB and 21 objects for an entry, from 2.3 kB and 44 |
| Ranges in parallel arrays, a full scan of a crowded head, one read of a hunk's text | 93 to 76 | 49 to 42 | 52; 33 | Measured in pairs, on a busier machine |

Three alternating runs of the first and the last build, on a saturated machine:

| Log | Build | µs for each entry | Longest round, ms |
|---|---|---|---|
| Closing call | Before | 128, 132, 156 | 285, 321, 413 |
| | After | 72, 78, 92 | 96, 111, 127 |
| Hot room | Before | 65, 71, 74 | 460, 497, 502 |
| | After | 49, 53, 53 | 108, 129, 149 |

## Wrong guesses

- **That lag multiplies the cost.** At 300 ms it added 15 to 30%.
- **That distant edits were mostly deferred.** 25 undeclared pastes in a minute each read all deferred hunks of the last 10 s, and a replay deferred none, because its first entries had unknown ranges.
- **That the heap limit needs a replay as a fallback.** In a closing call it was reached before the next window had 10 s, so the long round remained. Such a replay would retain as much as the next window does.

## On a cluster

`closing-call` with 300 Java typists, and a list and a freeze every 2 s. Eight servers and the generator shared four cores, and the owner was killed after 45 s. One run of each build.

| Build | Machine | Owner's cores | Lists | Freezes | Lists; freezes from 2 s after the kill |
|---|---|---|---|---|---|
| Without the last two changes | Busy | 0.46 | 32 to 136 ms | 59 to 209 ms | 47 to 144; 111 to 157 ms |
| Final | Saturated | 0.43 | 45 to 186 ms | 48 to 321 ms | 73 to 286; 178 to 311 ms |

**Missed: 0.4 cores, 200 ms for every answer, and the roofline by a factor of three to four.** In a profile of the first build, checks took 50% of the owner's samples, its event loop 23% and collections 17%. Within the checks, fragments take 17%, collisions 13%, hunks 10% and checkpoints 10%, and no method has over 8%.

What remains is structural: each key is a run of its own, so every slice and lookup of typed text costs by the character. IDs that number a *client's* characters would make a typed word one run. Every rule reads an ID's entry from its high bits, so that was not tried.

### With the options of a dedicated sequencer

The same probe, with 300 Java typists and nine servers on three cores, at a load average near 100. The owner's cores cover 25 s of steady typing. No run had a change that aims at this cost.

| Options | Owner's cores | Lists | Freezes | Lists; freezes from 2 s after the kill |
|---|---|---|---|---|
| Local cluster, with a profiler | 0.41 | Not probed | Not probed | |
| Local cluster | 0.38 | 24 to 350 ms | 38 to 134 ms | 79 to 191; 145 to 329 ms |
| Dedicated, with a profiler | 0.37 | 28 to 240 ms | Not probed | 46 to 276 ms |
| Dedicated | 0.31 | 25 to 162 ms | 41 to 256 ms | 50 to 243; 93 to 282 ms |

**0.4 cores hold without a profiler, and 200 ms for every answer is still missed.** Collections took 31% of the owner's samples in a local cluster, whose small heap is marked repeatedly, and 6% with a dedicated node's. There, checks took 47%, the event loop 21% and compilation 17%.

A request waits for the running round, with a mean of 34 to 43 ms of CPU, and for its own, with a median of 30 ms. After the kill, two sequencers commit through the coordinators on saturated cores, and rounds took up to twice their CPU time.
The new owner also spends 0.4 to 0.75 s of CPU on [one replay](takeover-cost.md#open), so the first list took 0.9 to 1.7 s.

### What a request waits for after a failover

On 32 cores, a refused freeze took 216 ms 2 s after the owner was killed. A temporary patch logged each round and replay of that probe, in one run with nine servers and the generator on four cores, at a load average near 80.

| Step | Time |
|---|---|
| The new owner's first round | 1.4 s, which ended 1.6 s after the kill. Its one replay of 12,379 entries took 582 ms of CPU |
| Its second round, with the 2,353 entries since | 361 ms, until 2.2 s after the kill |
| Later periodic rounds, which a request may wait out | 124 ms on average |
| The pause between that round and the request's | 25 ms |
| The request's own round | 103 ms on average. 12 of 28 also logged the periodic checkpoint, whose commit took 27 to 115 ms |

**Wrong guess: that undeclared pastes cause the replay.** It reached back to versions that declarations name, since a run of keys keeps its `seenSeq` for 10 s. Neither [the replay beside old marks](bugs/new-owner-ends-mark-at-paste.md) nor a summary of a deletion extended the window in that run, which had 35 s of history. An older mark could still do so, which was not measured.

Two changes followed. The pause now separates only rounds that answer requests. Such a round logs a checkpoint only if the last one is 2 s old, so a new owner may have 2 s of entries to check instead of 1 s.
In simulated time, `ConflictTest` shows each by itself; on a cluster they were measured only together. The runs alternated, at load averages of 48 to 101. Each cell has the median and the worst answer in ms, of 25 to 30 requests before the kill and 14 to 18 from 2 s after it.

| Build | Lists | Freezes | Lists after the kill | Freezes after the kill |
|---|---|---|---|---|
| Before, with the trace | 67; 1,188 | 113; 377 | 81; 323 | 244; 443 |
| After | 51; 447 | 75; 758 | 85; 643 | 155; 251 |
| Before | 51; 144 | 78; 225 | 140; 211 | 148; 212 |
| After | 38; 153 | 62; 200 | 48; 74 | 125; 156 |
| Before | 43; 172 | 66; 145 | 109; 331 | 162; 244 |
| After | 63; 424 | 78; 496 | 85; 647 | 165; 349 |

**Missed: a clear margin under 200 ms.** The runs differ more than the builds do, and only one met the target after the kill.
Still open: the replay. After the kill, freezes are also slower than lists, and I did not find out why.

## False marks

Of 2,076 final conflicts in 3,000 schedules of the Java oracle, 476 cover no fault that it knows.

| Rule that marked them | Count |
|---|---|
| Words and triples, which includes those beside a deletion that had only just appeared | 176 |
| A format against an insert or a move | 71 |
| A number against its unit | 55 |
| A replacement of what another user changed, or a key that has lost its neighbor | 47 |
| A deletion against an undeclared move, or of returned text | 45 |
| Several, or others | 82 |

**Not reduced.** The rules for numbers, replacements and new deletions mark what the oracle [cannot see](declared-edits.md#the-rule), and the search still finds rare misses in words and triples, so none was loosened.
