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

A suggester can still leave a line break behind: a rejection keeps a cell's newline if other text would join the next cell, and cannot tell whether that text came before or after the cell. The text stays the same and visible.

## The returned draft

Comparing both sides with everything accepted is simplest, but loses the tracked changes' own boundaries, and cannot tell reliably which differences were not tracked. Those are the ones that a lawyer looks for.
So the file is compared without its new tracked changes, which are then laid over the result. A file has no IDs, so a suggestion that was sent is recognized by its author and its words.
An import names lists, styles, tables, notes and bookmarks anew, and their counterparts are learned from the matched characters.

## What the browser showed

- Chromium counts the caret of a composition from the start of the selection that it replaces. With the struck text before the composition, the next key landed inside `25|0`. A composition therefore precedes the text that it replaces.
- The redline took `250` and its suggested replacement for the word `250300`, and so did the outline and the search.
