# undo-misses-moved-text: an undo silently did nothing although its text was on the screen

A model tester found it, also in release 0.3.0. Alice makes `250` `2500`. Bob moves the clause, or deletes it and undoes that. Alice's undo left `2500`, unmarked.

**Cause.** The pasted text is Bob's insert, which no undo of Alice deletes, so her step was empty.

**Fix.** The SDK notes when deleted text of a step is inserted again, and the undo marks it. [undo-misses-revised-text](undo-misses-revised-text.md) replaced the first way of finding it. A step with an empty edit now reports its overlaps.

**Not covered.** An empty edit cannot announce its mark to a freeze, and its redo does not end the mark.

**Test.** The cases on typing and keys in `web/client/test/unit/undo-after-remote-change.test.ts`. Those that expect a mark fail without the fix.
