# moving a table or a footnote detaches its comments, and credits its text to the mover

A model tester found it on `3758fb5e`, in Chromium (clients-2-15). Sam is a suggester, and Ann and Bob are editors. `¶` ends a line, and `{a|b // c|d}` is a table. The cause is from reading.

- **Trigger:** Ann types in a cell, and comments on it. Bob later cuts and pastes the passage with the table. In a probe, also for a footnote's text when its clause is moved.
- **Expected:** the thread covers "customs", and the redline names Ann. **Got:** the thread has an empty range at the old position, and the redline names Bob.
- **Cause:** as in clients-2-12 and clients-2-13.
- **Control** (the cells are paragraphs): right.

**Open;** no fix has been tried. `clients-2-15` in the `editor-bugs` suite is its expected failure.
