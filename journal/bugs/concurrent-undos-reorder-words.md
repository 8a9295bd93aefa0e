# concurrent-undos-reorder-words: two undos at once gave `The pays Buyer`, with no mark

A model tester found it in release 0.3.0. The two deletions had shared only a space.

**Cause.** Both undos insert at one index, so the log's order decides theirs. A pending undo was marked only if the texts had a word in common.

**Fix.** It is also marked if the other user inserted several characters there in one edit, or exactly one in all, as the undo of a space does. The words stay in the log's order.

**Test.** "concurrent undos that reorder" in `web/client/test/unit/restored-text.test.ts`.

**Cost.** A paste directly before a pending undo is marked too. So is a single key.
