# Tables, references and search in a flat editor

## The problem

The editor's document had one ProseMirror node per line, and every command, the render buffer and each conversion between indexes and positions relied on that.
Contracts need nested tables, and numbers and references that depend on other lines. A remote keystroke must not cost whole-document work, and no merge may need a repair edit.

## Drawing tables

| Option | Result |
|---|---|
| Nested nodes derived from the lines, with prosemirror-tables | Not built. Every command and conversion would need a second form, and the library repairs ragged tables by an edit, which every client would send |
| Slots of a shadow tree as cells | Not built. Firefox already misplaces the caret at the edge of a slot ([groups](editor-closing-call.md)), and scripts would find no `<td>` |
| **Marks on lines** | Chosen. ProseMirror draws one element around adjacent nodes with an equal mark, also for blocks. A line has a mark for its table, row and cell, so the DOM is nested and positions stay flat |

The SDK's `Layout` gives spans, widths and hidden cells, which a plugin writes as attributes. A cell that a concurrent row and column both lack is a widget, and gets a line when it is clicked.
The same functions present the redline and the clipboard's HTML.

The marks have three prices:

- ProseMirror parses a whole table to read one change of its DOM: 145 to 274 ms of script per key in 10,000 cells. Keys in a cell are now taken from `beforeinput`, which leaves 26 to 72 ms. Painting that table takes 70 ms more.
- Its update visits every line and mark in each frame, where nested nodes would skip an unchanged table. Sharing the mark objects about halved the time for comparing them.
- A selection is a range of text, and not a rectangle. Table commands take the rectangle between its ends.

## Keeping cells apart

Repairing each local Delta afterwards was the first idea. But ProseMirror's join also moves the first line's attributes to the last, so the repair would have had to guess the intent.
Instead all commands delete through `deleteRange`, and the binding drops any other step that touches two cells. Property tests run random gestures against concurrent typing in every cell.
They found a caret that was left in a removed table, and a cut that left no displayed line.

Enter at the end of a line normally inserts after its newline. In a cell's last line it inserts before it, or an undo would delete the cell's last newline.
When another user removes the row of a caret, moving the caret on would put the next digits into another cell. It therefore stays, with its row displayed, while its user is typing.

Retyping a clause deleted its bookmark with the text, so its references showed as gone. The bookmark now moves to the line's newline.

## Cost of a frame

Main-thread CPU in ms per remote edit and its frame, from Chromium's `Performance.getMetrics` with thread ticks. Three alternating runs of 40 to 150 edits each, on three cores of a machine at a load average of 35 to 60.
"Plain" has 290,000 characters in 1,490 lines. "Dense" is the same text with 30 tables of 18 cells, 450 references and 50 notes. "Room" is 25 keystrokes per frame within 2,500 characters, of which 0.5% are Enter.

| | 0.4.0, plain | Plain | Dense |
|---|---|---|---|
| Remote key | 6.7, 7.0, 6.9 | 6.8, 6.9, 7.0 | 8.7, 8.2, 9.0 |
| Remote key in a cell, or in that line | 7.0, 6.2, 6.1 | 6.8, 6.4, 6.5 | 8.3, 7.9, 8.5 |
| Remote Enter that renumbers all 900 clauses | 12.5, 12.0, 10.9 | 15.0, 12.8, 12.9 | 22.6, 22.2, 24.0 |
| Local key | 18.7, 17.6, 16.1 | 15.8, 15.8, 14.8 | 19.9, 20.7, 21.6 |
| Room | 10.7, 12.8, 11.3 | 12.8, 11.2, 12.7 | 15.8, 17.2, 17.9 |

A real agreement of 240,000 characters, with 354 references, 23 notes and 2 tables, took 14.0, 15.3 and 14.7 in a room, against 12.7, 13.3 and 12.1 for its plain text: 10 to 21% more.
The dense document misses the target of 20%, by ProseMirror's visit of each cell and by the new layout after each Enter. Keystroke-to-paint latency was not measured.

Typing within a line keeps the previous structure: the plugin compares the lines by identity, and reads only those that differ. The first version was slower, in single runs:

| Change | Before | After |
|---|---|---|
| No `:has()` rule on an ancestor of the text. Each change of the save status restyled the page, and the new rules had made that dearer | Style per local key 4.7; 1.0 in 0.4.0 | 0.6 |
| Label patterns are split once, bookmarks are cached per line, and only changed labels and tables are written. Not timed one by one | Script per Enter: dense 17 to 21, plain 6.2 | 10.6 and 4.4 |

Two guesses were wrong. Scoping the search's `::highlight` rules did not reduce the style time. And the real agreement first seemed 45% slower, because the benchmark's keystrokes lacked the run's style and split it into thousands of elements.

## One step per Delta

Each ProseMirror step copies the list of lines, so an edit with many components was quadratic. `DeltaStep` applies any Delta in one pass. It gained nothing measurable in a room.
A `StepMap` maps a position through only the first range that touches it, which sent an outline entry to the wrong clause until adjacent changes became one range.

## Find and replace

From prosemirror-search the editor uses `SearchQuery`, in its regular expression mode, once per version of a line. By its source, the rest does not fit: its plugin searches the whole document after each edit, its replacement expands `$&`
and takes a step per match, its literal mode shifts offsets after `İ`, and its whole words ignore digits. Matches are painted by the CSS Highlight API, in the viewport only.

Replacing 483 matches in that agreement took 254 ms, and 24,852 matches took 2.3 s, in one run on busy cores.

## Numbering of a paste

Word's HTML has list definitions, LibreOffice's has labels only in its plain text, and a web page has neither. So lists are inferred from the displayed labels alone, which works for all three.
LibreOffice's HTML of the agreement kept 550 of 550 labels. It also shades each cross-reference gray, which was first taken for 333 highlights.
