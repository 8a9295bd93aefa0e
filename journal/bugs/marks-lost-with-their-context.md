# marks-lost-with-their-context: an undo or a restore brought merged text back unmarked

A model tester found these in the first fix of [api-1](api-1.md), before its release. All but the last two worked in 0.3.0.

| How it showed | Cause | Fix |
|---|---|---|
| An undo of Backspaces through a conflict, a restore after nearby edits, or a revised paste left `300500` unmarked | Only the context at the last deletion identified the passage | `RestoredText`: the text reopens its conflict if it returns at the mark's position, or in a restore of a version from before the conflict ended |
| A third user's choice of a wording that contains the passage left it open | It counted as a revision around the passage | An exact replacement is compared with every wording. A mismatch removes them, so it allows one guess |
| A `PUT` on an old version revealed deleted text, a character at a time | The mark read its context there, and a partial match showed in the list | A report follows text only if its user had edited by then. Only the user who deleted a passage gets partial matches |
| On an unproven base, the undo of a cut ended the mark at its position | Any insert ended an empty mark with wordings | A restricted one covers the insert |
| Choose, delete the word with its space, undo twice: no mark | The mark's range kept the space | As in the first row |
| Two concurrent choices deleted both copies of a clause that both had moved | Withdrawing the second wording does not stop a choice in flight | That conflict stays open, and offers the clause |

**Tests.** `MarkPersistenceTest` and `MarkTableTest.endsAndReopensByText`.

**Wrong guess.** That any return at the position suffices. `MarkPropertyTest` then marked equal text in the next clause, when that was cut and pasted. Unless the entry is a restore, half of a stored context must be in the insert.
