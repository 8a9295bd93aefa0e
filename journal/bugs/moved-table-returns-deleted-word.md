# moving a table returns a word that another user deleted, unmarked

A model tester found it on `3758fb5e`, in Chromium (clients-2-12). Sam is a suggester, and Ann and Bob are editors. `¶` ends a line, and `{a|b // c|d}` is a table. The cause is from reading.

- **Trigger:** offline, Bob cuts and pastes a passage that contains a table. Ann deletes `not ` in a cell. Bob reconnects.
- **Expected:** the word stays deleted, or a conflict fails the freeze. **Got:** "is not included", no conflict, and the freeze succeeds. Ann's acknowledged deletion is void.
  In probes, the same happened with a drag, with only the table's cells selected, with a strike instead of the deletion, and with a deletion in the paragraph after the table.
- **Cause:** `editor/src/binding/source-tracker.ts`, `#captureDeletion`, captures only the edit's first `delete`. `deleteRange` keeps each cell's newline, so a table's cut has one `delete` per cell. The rest of the paste has no source.
- **Control** (the cells are paragraphs): `open_conflicts`.

**Open;** no fix has been tried. `clients-2-12` in the `editor-bugs` suite is its expected failure.
