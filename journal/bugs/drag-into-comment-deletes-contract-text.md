# dragging words into a comment or the Find field deletes them from the contract

A model tester found it on `3758fb5e`, in Chromium (clients-2-9). Sam is a suggester, and Ann and Bob are editors. `¶` ends a line, and `{a|b // c|d}` is a table. The cause is from reading.

- **Trigger:** Ann drags "thirty days" into her comment. **Got:** "Customer pays in ." is saved for everyone. It is visible, and the browser's default, so no promise clearly covers it.
  With several cells selected, the editor throws a `TypeError` and keeps the text.
- **Cause:** the editor does not cancel `deleteByDrag` for a drop outside the document.
- **Control** (Control is held): unchanged.

**Open;** no fix has been tried. `clients-2-9` in the `editor-bugs` suite is its expected failure.
