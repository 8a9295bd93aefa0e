# rejecting a suggested reference breaks another user's direct one

A model tester found it on `3758fb5e`, in Chromium (clients-2-3). Sam is a suggester, and Ann and Bob are editors. `¶` ends a line, and `{a|b // c|d}` is a table. The cause is from reading.

- **Trigger:** Sam suggests a reference to clause 3. Ann later inserts her own reference to it, and rejects Sam's.
- **Expected:** hers reads 3. **Got:** `[Reference not found]`, although the clause exists. The freeze succeeds. The known merge-11 does this by an undo.
- **Cause:** `client/src/layout/object-edits.ts`, `insertReference`, reuses a bookmark that is only a suggested format.
- **Control** (Ann's is first): right.

**Open;** no fix has been tried. `clients-2-3` in the `editor-bugs` suite is its expected failure.
