# undo-reverts-shared-deletion: the undo of a short deletion reverts another user's concurrent deletion, unmarked

**Found by** a model tester in Chromium, in 6 of 6 runs. Release 0.3.0 has it too.

In `The Seller shall not be liable`, Alice, offline, deletes `shall not `, `not be ` or `not `. Bob deletes `not `, which is saved. Alice reconnects, and undoes 4 s later. The clause has `not` again, without a mark, and a freeze succeeds. With `shall not be `, it is marked.

**Cause.** The owner recognizes the return of text that both users deleted by its characters. `CutContext.listContexts` drops a context of under 12 characters, which would recur by chance. The SDK's undo sees a remote entry only after its transformation, which removes the shared deletion.

A second model tester found the same for equal deletions of up to 31 characters, and for deletions that overlap in part: 42 of 144 cases with the SDK.

**First fix, partial.** The SDK records on a step's tombstones what a remote entry deleted of a pending deletion (`shared-deletions.ts`). That misses a deletion that is saved first, whose copy receives no deletion of that text. It remains for feature level 3.
Its first version visited every component of the pending edits, which `entry-cost.test.ts` refused.

**Fix.** The owner stores an ended mark for each `SharedDeletion`, which opens if one of its users inserts that text at its index. The SDK requests the check for a shared deletion of any length.
If the second user undoes too, that undo has no entry, so its copy retracts the mark with `reverted=true` (`agreed-ranges.ts`). It knows such a mark by a reserved range of IDs, and the owner joins no other conflict to one.

**Regression, fixed.** At first the SDK retracted any mark of both users in that text, and relied on the owner to keep one that was open before. A model tester showed that the undo's mark absorbed a reopened `300500` under a new ID, so the retraction removed both, in 48 of 48 runs. `SharedDeletionTest.keepsAnotherConflictWhenItsMarkIsRetracted` covers that.

All 144 cases are now marked on real processes. Awaiting only the whole shared text missed the undo of one of several steps, in 9 of a third tester's 90 cases, so a part of its words counts too.

**Rejected.** A plain dismissal by the second undo would end a real conflict whose text both users had deleted and restored. Requesting the check for two replacements as well delayed their mark, which `watched-changes.test.ts` refused.

**Cost.** Up to 100 ended marks in a document, which the owner follows through its entries. It was not measured.

**Test.** `SharedDeletionTest`, `web/client/test/cluster/shared-deletion.test.ts`, two of whose cases failed without the fix, and `web/client/test/unit/shared-deletions.test.ts`.
