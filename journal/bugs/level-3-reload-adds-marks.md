# level-3-reload-adds-marks: conflicts appear without an edit, if their marks were stored below level 4

**Found by** a model tester on real processes, after an upgrade and the replacement of every disk. A model then compared the lists before and after 13 s without a request, under random cuts and pastes. At level 3, 4 of 8 documents gained marks, and 8 of 16 did so once after the rise to level 4. No marked text lost its mark. In a cluster that began at level 4, only the order of conflicts differed, in 1 or 2 of 8 to 24 documents.

**Cause.** The stored form of level 3 lacks the text that was deleted around a passage. A running owner has it, and rejects an unrelated insert with the passage's words. After a load, the same insert reopens the conflict.

**Fix.** [No mark is searched for by its text](../conflict-worker.md) after a load, and ended marks are not loaded.

**Test.** `StoredMarkTest.opensTheMarksOfEarlierReleases`.
