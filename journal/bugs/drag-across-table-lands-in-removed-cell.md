# a passage with a table that is dragged within its first line lands in a removed cell

A model tester found it on `3758fb5e`, in Chromium (clients-2-7). Sam is a suggester, and Ann and Bob are editors. `¶` ends a line, and `{a|b // c|d}` is a table. The cause is from reading.

- **Trigger:** Ann selects from the middle of a paragraph to beyond a table, and drags that to an earlier point of the same paragraph.
- **Expected:** the result of a cut and paste. **Got:** `{follow.¶{Item|…}¶Closing||}¶Prices  words.`: a row of the removed table returns, with the passage nested in it. At other offsets, the drop throws a `TypeError` and does nothing.
- **Cause:** `editor/src/editing/whole-lines.ts`, `dropLines`, assumes that a position before the range is unchanged, but `deleteRange` moves the line's prefix behind the table (`movesPrefix`).
- **Control** (cut and paste): right.

**Open;** no fix has been tried. `clients-2-7` in the `editor-bugs` suite is its expected failure.
