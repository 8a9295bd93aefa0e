# Redlines as a net difference, and other answers that misled

## The problem

The [first redline](history.md) showed the composed edits. That is exact about keystrokes and wrong for a reader. Trying it as a lawyer would gave: `100` to `200`
marked as `1` to `2`; text that was deleted and undone, or restored, marked as changed and credited to the restorer; a clause number beside the wrong clause. The benchmark for
this change added the worst case: pasting the other side's revision over a contract marked all of it.

## Options

| Option | Result |
|---|---|
| Cancel a deletion against an equal adjacent insertion, and widen to words | Not built. It leaves the pasted revision, and a passage that was retyped with one change |
| Diff the two whole texts | Not built. Quadratic in the number of changes, and it may align text against what people did, which credits the wrong author |
| **Chosen:** untouched text of at least 24 characters aligns the versions, and only the gaps are diffed | Below. That minimum [hid changes](bugs/api-10.md), and is now one word |

A gap is matched by lines, then by unique words if it is long, then by words, each time with java-diff-utils' Myers search. The library has no limit of its own, so its
equality callback and step listener charge a budget and abort. The budget counts comparisons and not time, so every replica gives the same redline. Tokens that the
other side lacks are removed before the search, and spaces never match: a longest subsequence would otherwise value a space like a word. Authors still come from the composed edits, by position.

Median milliseconds of nine runs and characters marked as inserted, at a load average of 18 (`HistoryBenchmark` with the text of each contract):

| Contract | Changes | Before | After |
|---|---|---|---|
| ILPA, 236,000 characters | Typed | 13 ms, 3,743 | 31 ms, 6,376 (whole words) |
| | Pasted revision | 8 ms, 231,662 | 64 ms, 5,197 |
| | Shuffled words | 19 ms, 231,662 | 145 ms, 219,311 |
| Common Paper cloud agreement, 38,000 | Typed | 5 ms, 600 | 12 ms, 1,060 |
| | Pasted revision | 3 ms, 37,154 | 12 ms, 702 |
| SAFE, 19,000 | Typed | 6 ms, 304 | 7 ms, 516 |
| | Pasted revision | 2 ms, 19,082 | 9 ms, 409 |

A redline of a million edits, median milliseconds, at a load average of 16 to 41:

| Workload | Before | After |
|---|---|---|
| Recorded typing | 134, 154 | 216, 226 |
| Scattered | 617, 730 | 628, 839 |
| Room | 450, 528, 622 | 728, 879, 714 |

The first "after" of each row precedes a shortcut for ASCII letters in `WordBoundaries`; its gain is within this noise. The added cost is presumably the second scan of the log, which finds reinsertions (not profiled).
Medians stay under the 1 s target, except one room run over various ranges before the shortcut (1,185 ms). Maxima exceed it, as they did before.

A wrong guess: I expected random text to exhaust the budget and come out as one replacement. It gave 3,500 passages, because random text is full of unique words. The test now uses ten words.

## Credit for text that came back

Authors first came from the composed edits. A restore, or an insert as long as a deletion by the same user, took its authors from the changes up to the source version if its text was
exactly what had been deleted. That named the wrong user in four ways:

- A revision that was pasted over a sentence took every change in it, because its text differed.
- A format had one author for all attributes, the last, so a strikethrough went to whoever made the text bold, even after an undo.
- An undo of backspaces, or of fewer than four characters, was no candidate.
- Each candidate composed all earlier edits, so a budget kept only the last 13 in a contract of 300,000 characters.

| Option | Result |
|---|---|
| Compare each candidate by word, and keep composing | Not built. The budget stays, and with it wrong names |
| Keep deleted text in the sequence as tombstones | Not built. Memory grows with everything ever pasted, and typos between the tombstones spoil the comparison |
| **Chosen:** replay the edits into a B-tree of spans, in which each character has an identity and each attribute a stack of changes | Below |

An insertion is looked up among its author's recent deletions: by position for an undo, by text for a move, and by word for a revision. A restore copies the spans of its source version.
Text keeps its identity when it returns, so one that returns to its own position is simply retained, and a changed digit in a pasted-over amount stays its author's.

It costs a second replay of the content. Median milliseconds of nine redlines of a million edits, one run each, at a load average of 8:

| Workload | Composed | Replayed |
|---|---|---|
| Recorded typing | 206 | 1,021; 1,024 with keystrokes buffered before the rope (from any start: 865 and 620) |
| Room | 857 | 2,170 |
| Scattered | 881 | 4,498 |

A third of that is the rope, and a quarter the tree. A right name is worth it: a negotiation has thousands of edits, not a million, and the work is off the event loop.

Wrong guesses: I expected a restore to need no more than popping each attribute's stack, but an undo has already popped the change that the restore brings back. And matching
single keystrokes against backspaces gave the `2` of a retyped `275000` to the author of `250000`, so a returned prefix goes to the typist who finishes the word.

## Numbers

A line's format is on its newline, and Enter at the end of a clause inserts *before* that newline. So the surviving newline, and with it the old number, went to the new clause. The server now shifts
such a change to whole lines, and the view attaches each version's number to the row where the line's text begins, which also holds for splits and merges. Earlier formats are
read by the gateway from version `from`, so no link message changed and an owner of the previous release still serves it.

## The version list

Ending a run at every change of author would list every keystroke of two simultaneous typists. A run ends at a user's first edit of a session and at a turn after a 10 s pause. The rule for large deletions
decodes every entry: the list of a million edits took 69 to 188 ms before and 80 to 200 ms after.

## Freezing while people type

Retrying with the latest number loses the race whenever keystrokes come faster than a round trip. Freezing a past version would make the frozen content differ from the log's fold, and a lock before the freeze needs a
new record and a way out of it (neither built). `{"latest": true}` needs no new record, and an older owner refuses it with `seq_mismatch`. The editor offers it only after a refusal, beside the changes.

## A reused `clientSeq`

Storing a hash of each request would change the deduplication record, and cover only a client's last edit. The owner instead transforms the repeated delta through the same entries and compares it
with the stored one. That costs a read for each HTTP duplicate and nothing for other edits, and it works on old logs. A transformation that is too costly counts as a match.
