# Suggestions

Nobody could propose a change. A Word file's tracked changes became underlined and struck text, which lost their authors and could not be accepted.

## Representation

A suggestion is only attributes (`ins`, `del:ID`, `format:ID`), so transformation, the log, undo, history, backups and the freeze's hash needed no change. These choices were made on paper.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the author is | In the value | A hash of the user in the ID needs a table of users beside the content, and has no room for an author of a Word file |
| A suggested format | Applied, with the old and the new value in the mark, as in Word | Only proposed in the mark. That is simpler to enforce, but every layout, export and toggle command would have to apply proposals first |
| Two authors change one format | The second change is left out | A chain of old values gives results that depend on the order of the rejections |
| A backspace in one's own insertion | Deletes | A mark would need no look at the content, but would show the other side every typo and second thought |
| A date | None | The client would choose it, and the history has the real one |

Each command of the editor still makes a plain edit. One function turns it into the suggestion, and returns the correction for the view. So tables, notes, pastes and Replace needed no code of their own.

## Enforcing the role

The owner has one rule: rejecting the user's suggestions must give the same content before and after the edit. It checks the transformed edit, and reads only the runs that it deletes or formats.

An honest suggester can break that rule: it deletes its own insertion while an editor accepts it. A rejection closes the client and returns all of its pending edits, which may be an hour of offline work.

| Option | Problem |
|---|---|
| Check against the edit's base | With an old `baseSeq`, a suggester could delete a `not` that was accepted |
| Save the edit, and append a correction | A failover between the two entries would leave the deletion |
| Rewrite the edit at the owner | The client expects the entry that its own transformation gives |
| **Refuse, and let the SDK track its pending edits again and resend them** | It clears the undo steps, and a closed tab's edits have no content to track against |

A wrong guess: that a format can be checked by that rule alone. Two marks of one author, `none → a` and `a → b`, pass it, and rejecting them in that order leaves `a`. A key may now be added to only one mark of a character.

Another wrong guess: that a format of one's own insertion needs no mark, because a rejection deletes the text. An editor who accepted an earlier version then accepted a strike or a link that it had not seen. Such a format now has a mark like any other.
A later change of an existing `format:ID` mark, and the line break that a rejection could leave in a table, are in [suggestion-races](suggestion-races.md).

## The returned draft

Comparing both sides with everything accepted is simplest, but loses the tracked changes' own boundaries, and cannot tell reliably which differences were not tracked. Those are the ones that a lawyer looks for.
So the file is compared without its new tracked changes, which are then laid over the result. A file has no IDs, so a suggestion that was sent is recognized by its author and its words.
An import names lists, styles, tables, notes and bookmarks anew, and their counterparts are learned from the matched characters.

## What the browser showed

- Chromium counts the caret of a composition from the start of the selection that it replaces. With the struck text before the composition, the next key landed inside `25|0`. A composition therefore precedes the text that it replaces.
- The redline took `250` and its suggested replacement for the word `250300`, and so did the outline and the search.

## Measurements

`bench hot-room` and `hot-room-suggesting` alternately, 20 s after 10 s of warm-up. The cluster and the generator shared four cores of a host with a load average near 100, so runs with `*` were invalid for the generator's lag.

| Seed | p99, plain (ms) | p99, suggesting | Servers' cores, plain | Suggesting |
|---|---|---|---|---|
| 1 | 54 | 72* | 1.03 | 1.09 |
| 2 | 99* | 81* | 1.10 | 1.14 |
| 3 | 34 | 72 | 1.10 | 1.17 |
| 4 | 48 | 44 | 1.10 | 1.19 |
| 5 | 103* | 125* | 0.87 | 1.11 |

The CPU is 4 to 8% higher, except in the last pair. The p99 varies threefold between plain runs, so these runs neither show nor refute the target of 20%.
A suggested backspace is a format, after which the owner used to flush every typist's buffered keys to read one character. It now reads that range through the buffers; this was not measured by itself.

Eight public contracts got 30 suggestions each, were exported, saved again by LibreOffice and imported as returned drafts. No suggestion came back as a new tracked change, and the unchanged exports gave no suggestion at all.
LibreOffice's files gave none for four contracts, and 1, 1, 27 and 29 untracked ones for the others. It had filled the gaps of a table with 27 empty cells, which are now ignored, and changed the underlining of a table of contents. It also writes a table style's formats into each cell.

| On the same busy cores, once each (ms) | 241,000 characters, 512 changes | 2,415,000 characters, 3,002 changes |
|---|---|---|
| Import of a returned draft, tracked; untracked | 603; 595 | 3,185; 3,072 |
| Redline as DOCX | 708 | 1,268 |
| Accept all: HTTP; SDK | 728; 199 | 227; 305 |
| A suggestion's first key in the SDK, which counts the document's formats; the next | 3; 1 | 17; 1 |
