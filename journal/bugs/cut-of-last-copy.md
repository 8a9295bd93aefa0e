# cut-of-last-copy: an empty conflict offered a clause that had been pasted elsewhere

A model tester found this regression after release 0.3.0. Two users move a clause, and one copy is removed. Cutting or deleting the other leaves an empty conflict that offers the clause. After a paste, choosing it repeats the clause.

**Cause.** An entry does not say which version its author saw, so every deletion of the last copy counted as a concurrent choice of its absence. The mark stayed open, and ignored the paste.

**Fix.** In a document with conflicts, an overtaken deletion logs its base (`LogRecord.EditBase`). The empty conflict remains only if that base precedes the first removal, or if one client deleted both within 2 s, as offline choices do. A paste of the clause ends it. A copy that returns alone no longer offers its absence. Below feature level 4 no base is logged, so a deletion still leaves the empty conflict.

**Tests.** `MarkReturnPropertyTest.offersAClauseThatBothMovedOnlyIfConcurrentChoicesDeletedIt` failed in 877 of 1,000 seeds before the fix. `MarkPersistenceTest.offersNoDuplicateAfterTheLastCopyIsCutAndPasted` is the tester's case.
