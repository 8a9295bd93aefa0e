# Races of suggestions

## Problem

Accepting and rejecting are ordinary edits, so transformation applies them to whatever is there. Three known issues were of that one kind, and the schedules below found more:

| First in the log | Then | Result without a mark |
|---|---|---|
| An acceptance of an insertion, or a rejection of a deletion | The opposite decision, or the author's undo | The text was deleted |
| An acceptance of a format | Its rejection; a change or an undo by an author with the role `editor` | The mark's key lost to the earlier entry, and the format applied as a direct one |
| A suggested deletion, on screen for under a second | **Accept all** | Text was deleted that nobody had reviewed |

A wrong guess, in the earlier known issue: that a suggester's changed link is accepted too. In the one order the acceptance loses to the change, which stays open. In the other the owner refuses the change, and the SDK suggests it again.

The detector also treated a suggestion's attributes as formats. A rival replacement "lacked" `del:ID`, which is a fault that only a dismissal ends, so its mark outlasted the rejection of the other one.

## Options

Only the last was built.

| Option | Problem |
|---|---|
| The first decision wins in the transformation | The later client would have to get its deleted text back, which the entry does not have. Every client transforms as `quill-delta` does |
| The owner refuses a decision whose marks have changed | It cannot tell a decision from a deletion without a new flag, and a refusal returns all pending edits of a closed tab |
| The SDK repairs the result | Not for HTTP callers or a closed tab, and not atomically |
| **The detector marks it** | The text is deleted until someone chooses a wording. A freeze fails meanwhile, for every kind of client, and no format changes |

`SuggestionRules` has two rules. A decision that applies to something else than its author saw is a lost change. A collision of open suggestions disputes only suggested insertions, so rejecting those leaves no mark.

## Rejecting in tables

A rejection kept a cell's newline whenever the line had other text, and marked every rejected row as removed. Text that a suggestion had moved into a new cell looks the same as text that an editor has typed there.

| Option | Problem |
|---|---|
| Always delete the newline | A `5` typed into a suggested row joins the `100` of the next |
| A flag on the inserted newline | A new attribute, and deleting the newline before it moves text in all the same |
| **A new cell starts on its own line** | The tracker adds a newline, and the owner refuses a suggester's edit without it. Accepting then gives one newline more than the plain edit |

A newline that only another open suggestion needs becomes a part of that one. A row without other text is deleted, and concurrent typing into it is marked.
A suggester who withdraws a line break in front of another suggested cell leaves that break open, since deleting it would move text into the cell.

## The schedules

`suggestion-schedules.test.ts` runs two editors and two suggesters on the simulated servers, who suggest, decide, undo, redo and go offline. Each letter is unique, so the oracle needs only the log and the users' screens.
One test requires a mark for each result that no editor decided. The other only rejects, and requires the original without a mark. `LATTICE_SCHEDULE_COUNT` sets the number of seeds.

| Code | Seeds of each test | Failures | Cause |
|---|---|---|---|
| Before | 60 | 6 and 12 | The above; one of the six was the oracle's |
| First rules | 600 | 10 and 5 | One mark rested on insertions that were then rejected. Five rejections happened to give a wording, and counted as choices. Nine were the oracle's |
| With an anchor outside any insertion | 703 | 3 and 0 | An undo reopened a format that a later one was based on, and its author could not withdraw either. Two were the oracle's, and one of them showed that a suggester could delete a mark |
| With both fixed | 604 | 2 and 0 | The rejection of another suggestion gave a wording, and ended its conflict. A decision now chooses none. One was the oracle's |
| Final | 505 | None | |

## Returned drafts

Each of 28 sample files was exported, as imported and with nine sets of up to 30 random suggestions, saved by LibreOffice 7.4, and compared with what was sent. Before, 8 of the 28 plain exports came back with 1 to 72 suggestions. Now none of the 280 has any.

| LibreOffice | Now |
|---|---|
| Writes a table style's formats into each cell | Ignored where the sent style has that format for the cell's position. Applying table styles in the import would need the export to override them |
| Fills a column that only merged cells had | Ignored unless the table has more columns |
| Removes an empty line at a section break, and the formats of such a line, of an image and of a table of contents | Ignored |
| Adds a slash to a link's host | Links are compared normalized |
| Sets the indent of a paragraph that leaves its style's list to 0 | The import does too |
| Extends a link that has an element for each run; drops one to a fragment that has a tracked change | The export writes one element, and separate ones in the second case |
| Drops headers that are never displayed | Not reported. In one contract it drops a displayed footer, which is |

Two faults needed no other program: a deleted field lost its instruction in the import, and a heading whose text had grown came back as a paragraph.

LibreOffice's text and PDF of each export have the same words, labels, references and page count as those of the original. In two contracts the white space differs: a tab character in a text element, and an empty line.
On a warm node with three cores of a saturated machine, 11 imports of 148 pages took 0.35 to 0.62 s, and of 75 pages 0.21 to 0.40 s. The node's first import took 1.1 s.
