# partial-cut-grows-mark: a mark grew over unrelated clauses

A model tester found it with real processes. A word of a conflict was deleted, and the same word was inserted in another clause. All lines between stayed marked.

**Cause.** `findCutPart` needs no context, so it takes that for a cut and a paste.

**Open.** No fix was tried.
