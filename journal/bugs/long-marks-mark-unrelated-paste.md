# long-marks-mark-unrelated-paste: deleted long conflicts marked a large unrelated paste, and delayed a listing by 40 s

**Found by** a model tester on real processes, in the fix of [long-mark-lost-on-revision](long-mark-lost-on-revision.md). It deleted 100 marked clauses, and pasted 350,000 other characters.

**Cause.** Each deleted mark scanned the paste once for each of its 16 samples. That exceeded the entry's cost limit, beyond which all of its inserts are marked.

**Fix.** One Bloom filter of the entry's inserts (`InsertFilter`) excludes the texts that they cannot contain, before any scan. The paste has no mark now. With 55 clauses and 20 pastes, the listing took 0.11 s instead of 38.5 s.

**Test.** `PastedPartTest.leavesALargeUnrelatedPasteUnmarkedAfterManyLongPassagesWereDeleted`, which fails without the fix.
