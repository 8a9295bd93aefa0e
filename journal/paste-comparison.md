# Comparing a paste with its plain text

## Problem

A clipboard's HTML is not the displayed text. LibreOffice 7.4 omits cross-references to numbered paragraphs, so a partnership agreement of 75 pages lost over 300 of them without a notice.
Earlier fixes each matched one kind of content with the plain text, and gave up on a paragraph that differed in any other way. Numbers were compared only for the pasted clauses.

## Design

**Words.** Before the conversion, the HTML's text is aligned with the plain text, token by token. What only the plain text has is inserted into the HTML: as a list item's label at its start, and otherwise as text.
Hidden and deleted text is in both, so it matches and the converter still omits it. A line in which the HTML has words of its own gets no insertion, since neither text can be preferred, and the notice quotes the other words.
This replaced the matching of LibreOffice's paragraphs, and also restores text that only an `!important` rule displays.

**Numbers.** Each existing clause is followed through the paste's transaction, and its number compared.

**What the clipboard cannot tell.** A tracked deletion leaves no trace in LibreOffice's HTML, plain text or RTF, so each of its pastes has a notice. Chromium's PDF viewer is recognized by HTML that equals its plain text.
Firefox's writes only plain text, as a terminal does, so any plain text of several words or digits has a notice, which stays away once dismissed. Wrapped lines of unidentified text are joined only in a clause, where each would get a number.

## Options for the alignment

| Option | Result |
|---|---|
| A minimal diff, as `Delta.diff` computes | Not built: its time is quadratic in the number of differences, and every list label is one |
| Anchors that are unique in both texts | Not built: a text that repeats has none |
| The nearest 8, then 3, then 1 equal tokens | Linear. The property test found a wrong anchor at its 51st case: the words around a missing reference adjoined in another line |
| The same, after trying whether the rest of the line only lacks tokens | Passed, but a line break served as an anchor, and `Pay 500` was inserted before `Pay 100` |
| The same, with anchors that contain a word first | Chosen |
| Form fields through this alignment, accepted where both directions agree | Failed where a value repeats the words around it, and no field got its value. `form-fields.ts` compares whole lines, which is exact for Chromium, and stays |

The texts are matched from the end, so that in `Schedule 2 2` the label is the first two words.

## Conversions in 0.5.0

| Content | Result |
|---|---|
| Comments, tracked deletions, hidden text, images that the clipboard only links to | Omitted. A `<del>` is tracked if it has `cite` or `datetime`, or if the paste has an `<ins>` or comes from Word. Any other, as from Markdown, is struck text |
| Tracked insertions, links other than `http:`, `https:` and `mailto:` | Ordinary text |
| A note whose mark is not copied | Paragraphs after the one in which the paste ends |
| A table of one column, of more than 63, or nested more than 8 deep | Paragraphs |
| A table that is pasted into a cell | A nested table |
| Cross-references, unless their clause is in the paste or in this Lattice document | The text that they displayed |
| Labels in notes, check boxes, and labels such as `第一条`, `א.` or `Schedule 1` | Ordinary text |
| Labels that only a browser generates, such as `list-style-type: hebrew` | Clause numbers |
| A web page's list in which the copy begins | Numbered from 1, or bullets from Firefox: the clipboard lacks the source's numbers |
| Adjoining text that a page positions by coordinates, as flex items without a `gap`, or as a floated digit | Separated by spaces, except inline flex items and floated digits without a margin, padding or size |
| A floated letter | Separated from a capitalized word or a number, and joined to other text. A consonant that starts a lowercase word has no notice |
| Form fields | Their values. For check boxes, forms with other controls, adjacent fields of which one is empty, values that equal the text between two fields, and all fields in Firefox, the clipboard identifies only the initial ones. Firefox does not copy drop-down lists |
| Formulas, private-use characters of other fonts | Their characters, without the layout or the font |
| Clause numbers | Beside a clause they continue its numbering, and elsewhere they keep their labels. The notice gives the first five that changed, of the pasted and of the existing clauses |

## Measurements

Eight contracts were copied from LibreOffice, and their clipboards replayed in Chromium. No word of their plain text was missing afterwards, labels aside. The agreement had 333 passages restored, and the others none.
PDFs were copied from both browsers' viewers.

| CPU seconds of the tab's main thread, three alternating runs on an overloaded machine | 0.4.0 | With the comparison |
|---|---|---|
| The agreement | 0.58, 0.60, 0.58 | 0.81, 0.90, 0.90 |
| Ten times its text | 3.7, 3.8, 4.1 | 5.9, 6.2, 7.7 |
