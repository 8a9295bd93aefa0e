# rejecting a suggested last clause moves the previous clause into a table's cell

A model tester found it on `3758fb5e`, in Chromium (clients-2-14). Sam is a suggester, and Ann and Bob are editors. `¶` ends a line, and `{a|b // c|d}` is a table. The cause is from reading.

- **Trigger:** Sam presses Enter at the end of the last clause, and types a new one. Ann later inserts a table after the old clause, and rejects Sam's.
- **Expected:** `4 Law of England.¶{Court|…`. **Got:** `{Law of England.Court|…`, without its number. The freeze succeeds.
- **Cause:** the old clause ends with Sam's newline. `findKeptNewlines` keeps a body line's rejected newline before a cell only if that cell is suggested (`precedesSuggestedCell`), and Ann's is not.
- **Control** (the table is first): right.

**Open;** no fix has been tried. `clients-2-14` in the `editor-bugs` suite is its expected failure.
