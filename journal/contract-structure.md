# Numbering, references, tables and notes in one flat sequence

## Problem

Of 12 public contracts, 10 have tables, 10 headers or footers, 6 automatic numbering, 3 reference fields and 3 footnotes. Schema version 1 held none of these, so an import made the 547 labels and the
references of a 75-page agreement text, and the first inserted clause made them wrong. A tree of nodes would need another transformation, another rope and another conflict detector, and would slow every keystroke.

## Design

Only text and attributes, as [docs/integrators/content.md](../docs/integrators/content.md) defines them. Everything else is derived by `Layout`, which has one result for any valid sequence. Java and TypeScript each implement it.

| Decision | Rejected (not built) | Why |
|---|---|---|
| A line holds its whole list definition | An ID, and a record beside the text | A record needs its own replication, history, restore, undo, copy and hash, and can dangle. The price is about 200 bytes a clause: the agreement is 480 kB for 240,000 characters |
| An image is a `data:` URL in an attribute | A replicated blob | The same, and backups and erasure. The price is a limit of about 5.5 MB of images per document, which every client downloads. Large scans will need blobs |
| Styles, headers and footers are one deflated value on the final newline | Hidden lines; a stored record | No edit deletes that newline, so selecting all and typing keeps the letterhead |
| A line's `style` also has the direct formatting of most of its text | A `runStyle` on every run | Most keystrokes then carry no attribute |
| A restart is a flag of the list value, as in Word | A line attribute `restart` | Enter would copy it, and a clause that is inserted before the first would not take it over. The export also gets the source's own `num` elements, so other programs count it as they count the source |
| A bookmark is on the clause's text | On its newline | A program that copies a line's attributes to a new line before it, or deletes the preceding newline with the text, would redirect the reference to another clause |
| Covered cells keep an empty line, and spans are derived | `rowSpan` and `columnSpan` values | Two users who each add a row inside a span would both write 3 |
| Columns have the order of the longest row | Sorted IDs | Two concurrent columns are ordered by the log. An order by ID would differ from that of the text, which the editor's positions follow |
| `removed` is `row` or `column` | A flag | A row that is added concurrently has a cell in the removed column, which would keep that column displayed |
| Bodies of notes end in a hidden empty line | The last body has the final newline | Two concurrent first footnotes would both format that newline, and one body would become a paragraph |
| A text box is paragraphs, and the export puts them back into the box only if they have not grown | Always; never | A box clips its text, so a signed file could hide what was typed. Without the box, a letter's address moves into its body |
| A reference whose stored number is outdated shows the true one, and is listed | Keeping it as text | Word shows the true one after an update, and LibreOffice at once. The stored number wins if it is another form of the true one |

A client of schema version 1 gets `unsupported_schema` for such a document, and keeps its unsaved text. Downgrading the content for it would let it delete the newlines of cells that it cannot see.

`Attributes` was a word of 4-bit codes and one string. It is now a sorted array, because keys with IDs are unbounded. Each keystroke in formatted text then parsed and validated its keys, so
`AttributeCache` recognizes a list by its bytes. It replaces a cache that only whole contents had.

## Measurements

All are on 3 cores of a machine with a load average of about 45.

| Decode, apply and encode one keystroke in 100,000 characters; best of 100, in three alternating runs | Release 0.4.0 | Sorted array | With `AttributeCache` |
|---|---|---|---|
| Plain | 403 to 452 ns | | 409 to 446 ns |
| Bold | 498 to 586 ns | 488 to 753 ns | 447 to 543 ns |
| With a bookmark and a `runStyle` | | 1,004 to 1,036 ns | 545 to 576 ns |

Formatting one existing run went from 27 to 35 ns.

| What | Result |
|---|---|
| `PUT` of a 150-page agreement (the 75 pages twice) to a local cluster of 8 nodes on those cores, 28 in a row | 339 to 789 ms |
| Conversion alone, at 150 and 975 pages | 225 and 798 ms; export 200 and 1,037 ms |
| A keystroke's save through the same gateways, without and during those imports, three times alternately | p50 2.4 to 2.8 and 2.7 to 3.7 ms; p99 7.8 to 8.8 and 13 to 19 ms. The import takes one of the three cores that all nodes share |
| 300 typists in the imported agreement and in plain text of its length, four times alternately | Server CPU per keystroke 703 to 855 and 712 to 855 µs; p99 64, 69, 90 and 158 ms, and 54, 57, 65 and 117 ms. The generator lagged in all four and in one run, which makes them invalid, so the bound of 20% on p99 is not shown |

## Checks

- LibreOffice's PDF of the export has the same words, in the same order, as that of the original: for 8 public contracts, 20 feature files, the 8 contracts as LibreOffice saves them, and the 17 test files of the npm package `mammoth`.
  Of 40 templates of LibreOffice, 36 do. The others have a PAGE field without a stored result in their body, which stays empty.
- In generated files, LibreOffice differs where it differs from the stored text: it counts a numbered paragraph in a covered cell, drops the number of `REF \r \p`, and recomputes references that an import keeps as text.
- After two clauses, a footnote, a reference, a row, a column and a table were inserted into the agreement, LibreOffice showed the 1,183 numbers of the text export.
- The parts of these exports validate against the ECMA-376 schemas in `poi-ooxml-full`, except for lengths such as `115.0` and a missing `gutter` that one source has too, and shapes of Word 2010 in one footer. Word itself was not available.
- The two layouts gave the same result for about 3,300 random contents, where the run stopped at a difference of the export: a reference without words to a clause past `(aa)`. The tests keep 100.

## Wrong guesses

- **A REF field works anywhere.** LibreOffice shows nothing for one within a table of contents, so all 21 numbers there vanished. They are links in the export.
- **A symbol can be exported as its Unicode equivalent.** The run kept its symbol font, in which some of those characters mean something else. The export writes the source's code.
- **A header can be written back as it is.** A TITLE or DOCPROPERTY field there is updated at once, from properties that the import has dropped, so its word vanished. Such fields become text.
- **An undo may delete the row that it inserted.** Text that another user is typing there would join the next cell. The undo now marks the row removed. The newlines that then stay had to precede the text that earlier
  steps had deleted from the next cell, or the next undo put that text into the hidden row.
- **The conflict detector needs no change.** Text does not touch the newline after it, so typing into an empty cell of a removed row was not marked. And adding a reference marked whatever was being typed in its target.
- **A column whose cells are all removed is removed.** With one row that text kept displayed, its empty cells vanished.
- **The simulator only needed new attributes.** Its pastes had had one newline. With twenty, two of the fixed seeds found that a detector which is restored from a checkpoint gave undeclared inserts other IDs.
