# Behind 500 pending edits, a move or an undo returned deleted text without a mark

A model that read the journal suspected it in release 0.5.0 (JW2). A test confirmed it: after long offline work, the undo of a move brought back a `not` that another user had deleted, unmarked.

**Cause.** To keep the queue below its limit of 1,000, the SDK composed all edits from the 500th, and declared no sources for them. The owner derives only some of those.

**Fix.** The composition now keeps the sources, `lostRemovals` and `lostFormats` of both edits. Text that it removes from an unsent paste keeps its source's address, for a redo.
A remote change beside the last edit seals it, as in a short queue. Refusing a paste at the limit, or a longer queue, were the alternatives: each key takes time for every pending edit.

| With the threshold set to 0, so that every queue is long | Before | After |
|---|---|---|
| Failures of the scripted cases of undo, returning text and concurrent edits | 70 of 430 | 0 |
| Random schedules with an unmarked fault | 10 of 1,200 | 1 of 3,600 |

With the real threshold, 3,000 offline actions of one user leave 514 pending edits, as before. Three such runs left 13, 0 and 4 conflicts although nothing was concurrent; before, they left 52, 26 and 72.

**Open.** The remaining schedule is seed 750, an unmarked "deletion reverted". It passes with the real threshold. Neither its cause nor that of the needless conflicts is known.

**Test.** `web/client/test/cluster/simulated/long-queue.test.ts`.
