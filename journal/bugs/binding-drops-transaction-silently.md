# the binding silently drops a transaction that deletes across a cell or a note

A model tester found it on `3758fb5e`, in Chromium (clients-2-10). Sam is a suggester, and Ann and Bob are editors. `¶` ends a line, and `{a|b // c|d}` is a table. The cause is from reading.

- **Trigger:** a host page dispatches `tr.replaceWith(0, doc.content.size, line)` in a document with a table. In a probe, also `tr.delete` in one with a footnote.
- **Expected:** an edit, or `onRefusedEdit`. **Got:** neither, and `waitUntilSaved()` resolves.
- **Cause:** `editor-binding.ts`, `#handleLocalTransaction`: `if (joinsContainers(rootTransaction)) return`.
- **Control** (no table): saved.

**Open;** no fix has been tried. `clients-2-10` in the `editor-bugs` suite is its expected failure.
