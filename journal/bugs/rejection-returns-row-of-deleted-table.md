# rejecting a suggested row deletion returns an empty row of a deleted table

A model tester found it on `3758fb5e`, in Chromium (clients-2-6). Sam is a suggester, and Ann and Bob are editors. `¶` ends a line, and `{a|b // c|d}` is a table. The cause is from reading.

- **Trigger:** Sam suggests deleting a row. Ann later deletes the table, and rejects all. In a probe, also when she moves the table.
- **Expected:** no table. **Got:** a table of one empty row, which the freeze seals.
- **Cause:** those newlines already have the suggested `removed: "row"`, so Ann's edit leaves them unchanged (`EditBuilder.build`), and `revertFormats` removes it. The known sdk-12 is similar, but concurrent.
- **Control** (Sam suggests only a word): right.

**Open;** no fix has been tried. `clients-2-6` in the `editor-bugs` suite is its expected failure.
