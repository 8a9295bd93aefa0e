# a suggested merge of cells adds two columns, and moves values out of their columns

A model tester found it on `3758fb5e`, in Chromium (clients-2-2). Sam is a suggester, and Ann and Bob are editors. `¶` ends a line, and `{a|b // c|d}` is a table. The cause is from reading.

- **Trigger:** Sam, or an editor in Suggest mode, chooses "Merge with next column" where both cells have text. Ann accepts.
- **Expected:** `{Item|Qty|Price // Apples¶10|~|100 // …}`. **Got:** `{Item|Qty|||Price // Apples||10|~|100 // Pears|20|||200}`, both while it is open and after acceptance. The freeze succeeds. Also for "Merge selected cells", and in Firefox.
- **Cause:** `mergeCells` inserts the first cell's new line at the index at which it deletes the second cell's text. `trackEdit` (`client/src/suggestions/tracking.ts`) puts inserts after deleted text, and `createSeparators` ends that text with a newline of the second cell.
  The row then has the cells A, B, A, B, which `alignColumns` takes for four columns.
- **Control** (a direct merge): right.

**Open;** no fix has been tried. `clients-2-2` in the `editor-bugs` suite is its expected failure.
