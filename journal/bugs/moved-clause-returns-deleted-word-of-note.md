# moving a clause returns a deleted word of its footnote, unmarked

A model tester found it on `3758fb5e`, in Chromium (clients-2-13). Sam is a suggester, and Ann and Bob are editors. `¶` ends a line, and `{a|b // c|d}` is a table. The cause is from reading.

- **Trigger:** as in clients-2-12, but the passage has a footnote, in whose text Ann deletes `not `. In a probe, also with a drag.
- **Got:** the note reads "Freight is not included.", with no conflict, and the freeze succeeds. The known merge-7 (c) is an insertion in the note, which is marked.
- **Cause:** the move deletes the note's body (`clearUnmarkedNotes`) and inserts a copy (`pasteNoteBodies`). `SourceTracker` declares a source only for the text at the selection.
- **Control** (the word is in the clause): `open_conflicts`.

**Open;** no fix has been tried. `clients-2-13` in the `editor-bugs` suite is its expected failure.
