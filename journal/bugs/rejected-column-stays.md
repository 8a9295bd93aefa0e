# a rejected column or row stays if anyone has since added a row or column

A model tester found it on `3758fb5e`, in Chromium (clients-2-5). Sam is a suggester, and Ann and Bob are editors. `¶` ends a line, and `{a|b // c|d}` is a table. The cause is from reading.

- **Trigger:** Sam suggests a column. Ann later adds a row, types nothing in Sam's column, and rejects it. In a probe, also with row and column exchanged.
- **Expected:** three columns. **Got:** an empty fourth one, and no open suggestion. The freeze succeeds.
- **Cause:** `insertRow` and `insertColumn` (`client/src/layout/table-edits.ts`) give the crossing cell no `ins`, and the rejection does not mark it as `removed`.
- **Control** (Ann's row is first): right.

**Open;** no fix has been tried. `clients-2-5` in the `editor-bugs` suite is its expected failure.
