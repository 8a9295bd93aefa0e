# undo-restores-orphan: an undo put a word of a deleted clause before the next clause, unmarked

**Found by** a model tester, on real processes, also in release 0.3.0.

Alice deletes `not `. Bob deletes the clause with Backspace, or in two steps, or deletes, restores and deletes it. Her undo gave `not The Seller is liable`, unmarked.

**Cause.** The text on both sides had to be deleted by one edit, and a later insert at that index erased the record.

**Fix.** A tombstone records the last deletion on each side, and no insert erases them.

**Test.** The cases on a deletion in a deleted clause in `web/client/test/unit/undo-after-remote-change.test.ts`, which fail without the fix. The tester's cases were repeated on a cluster.
