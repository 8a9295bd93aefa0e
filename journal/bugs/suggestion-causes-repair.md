# A suggestion made the owner delete text that no editor had deleted

**Found by** model testers of release 0.5.0. In sdk-4, a suggested move with a source lost its original. In access-3, a suggestion took the identity of a deleted word, and the editor's undo was deleted as its duplicate.

**Cause.** Only the sources of the role `suggester` were removed. An editor's suggestion kept them, and the owner derived one for an HTTP edit.

**Fix.** `Identities` treats an edit that inserts only suggested text as a copy, whatever its role and sources, unless it is an undo or a restore. It inherits disputes, and is never a duplicate.

**Test.** sdk-4 and access-3 in `web/client/test/regressions/repairs.test.ts`, and "has the original and no conflict once a suggested move with a source is rejected".
