# clients-10: undo threw a `RangeError`, or blocked for minutes, after large edits

A model tester found it in release 0.3.0. Undoing a replacement of 60,000 words took 162 s.

**Cause.** One spread of an array as arguments, and several loops that did linear work per word: merging restored ranges and tombstones, moving ranges past an edit,
reading a range through a large pending edit, and searching one oversized block of spans.

**Fix.** A sort and a merge, binary searches over hunks and over checkpoints of a pending edit's ops, and a search that continues from the previous one.

**Result.** With 15,000 and 60,000 words, the undo took 0.6 and 1.7 s of CPU time on a loaded machine, and 0.6 and 2.0 s while the edit was pending.

**Test.** `web/client/test/unit/entry-cost.test.ts` counts executed blocks at two sizes, and `web/client/test/unit/undo.test.ts` undoes the deletion of 70,000 formatted words.
