# redline-credits-bystander: a redline credited a change to a user who had only written the text, or undone their own edit

A model tester found five cases with a random search. Two were regressions of earlier fixes, and 0.3.0 has the others. The property test then found three more causes.

| Credited | Cause | Fix |
|---|---|---|
| A user who typed `100` over `1000` and undid that | The search took the undo's own deletion of `100` | `UndoCandidates` tries the user's deletions of others' text first |
| A user who undid a deletion after another had replaced the word before it | A deletion's position was the ID of the preceding character | `UndoCandidates` transforms its index, as the undo's client does |
| The writer of restored text, with its removed format; a user who deleted restored text and undid that | A span knew only who had inserted it last | A span keeps its `restorer` |
| A user who moved a sentence offline and typed a longer one after it | Under half of the composed insert was equal | An insert that has all of the cut text counts too |
| A user who backspaced over the previous word and undid that | The Backspaces seemed to split the word that the first of them had joined | Only a user's first separation of a character counts |
| The mover of under 12 characters, with their format | The text lost its format history | It keeps that history |
| An undoer or mover of text that is aligned with equal, differently formatted text | The last inserter took the credit | The restorer, or the deleter of the other text, takes it |

**Rejected.** Accepting an undo anywhere in the text that others inserted at its index would credit a newly inserted `not` to an earlier writer of that word.

**Tests.** `RedlineCreditsPropertyTest` found 1,001 wrong redlines in 4,000 histories before the fix, and none in 20,000 after it. It now runs 5,000. Three new cases of `RedlineAuthorsTest` also fail without the fix.

**What remains.** A user who writes a phrase that equals a nearby deleted one in another format is shown as its formatter, as if they had retyped it. The tester's search showed that in 1 of 2,754 redlines.

**Cost.** A replay keeps its last 65,536 inserts and deletions, about 2 MB. The time was not measured.
