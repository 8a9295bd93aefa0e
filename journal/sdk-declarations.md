# What the SDK declares

## The problem

The SDK guessed conflicts from text. It watched words for 2 s, recognized moved text by runs of equal words, and reported marks over HTTP, with hedged requests so that they beat a freeze. That took about 3,300 lines,
and an offline Backspace in a replaced number was still saved without a mark. A declaration states the facts instead, and the SDK no longer decides anything.

## Decisions

| Question | Choice | Not chosen |
|---|---|---|
| Where undo gets its sources | A tombstone keeps the addresses of its text, taken when it is deleted. A step keeps the addresses of what others delete of it | An ID for each character, which every entry would have to maintain |
| The address of a remote deletion | The entry's ranges, less those that a pending edit deletes too, filtered during the transformation | Cloning the pending edits first, which copies a large edit for each entry |
| Text that is deleted before it was sent | It has no address | Naming it would end the composition at each offline Backspace |
| A dismissal | A pending edit, which may be empty. The store, the resends and the recovery then need no new case. At level 4 the SDK sends `DELETE` once that edit is saved | A second stored queue |
| A run's `seenSeq` | That of its first key, for at most 10 s | Without a bound, a steady typist makes the owner replay minutes |
| An editor's rebased edit | Its original, only if an undisplayed change touches it | Always: in a busy room nearly every key is rebased, and none could be composed |
| A long queue | From 500 edits, composition regardless. It [keeps the sources](bugs/long-queue-omits-sources.md), which 0.5.0 omitted | Refusing the 1,001st edit. Reads and transformations are linear in the queue, so it cannot simply grow |

## Wrong guesses

- **That an undo writes its result.** The first oracle counted the text after an undo as written by its user, as the model's does, and passed. A ported test showed `250USD` without a mark, after another user had
  deleted one of two spaces. With the stricter oracle, 11 of 400 schedules had a miss. A flag for undos was tried and removed: the owner now finds that text returns beside an unseen deletion.
- **That neighbors suffice for an undo.** Text that returns into a deleted line shares no character with that deletion. An undo of one hunk names a character that was deleted beside it as its lost neighbor.
- **That any edit which reaches a wording accepts it.** A join and its undo dismissed a conflict whose merged text happened to be a wording. The text must now differ from the listed one.
- **That separate edits cost little.** Behind 500 pending edits, the stored lines for a recovery took 89 ms for each key, against 33 ms with 7 composed edits of the same changes. Composing in halves was not enough;
  keeping the composition of all but the last edit gave 14 ms. A Backspace takes 0.26 ms there instead of 0.12, and reading 200,000 characters 33 ms instead of 5.

## The cost per entry

`entry-cost.test.ts` counts executed blocks, so these do not depend on the machine.

| Blocks per entry | Minute 1 | Minute 10 |
|---|---|---|
| 30 typists in a few clauses, before | 670 | 806 |
| With declarations | 550 | 566 |
| 12 at one index, before | 615 | 533 |
| With declarations | 524 | 461 |

`npm run bench --workspace client` ran alternately on both versions, three times each, on one core of a machine at a load of 120. The ranges cover all runs, and minutes 2, 5, 15 and 30.

| | Before | With declarations |
|---|---|---|
| 300 typists in a few clauses, µs per entry | 10.4 to 24.0 | 3.1 to 8.1 |
| Its heap in minute 30 | 27.8 MB | 10.8 MB |
| 12 typists at one index, µs per entry | 6.0 to 28.7 | 3.8 to 15.7 |
| 100 copies of a room of 1,500, µs per entry | 1.48 to 1.57 | 1.29 to 1.67 |
| 100,000 entries behind 200 pending inserts | 0.92 to 1.00 s | 0.66 to 1.25 s |
