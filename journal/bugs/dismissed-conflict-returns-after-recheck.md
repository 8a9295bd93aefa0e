# A dismissed conflict returned under a new ID

**Found by** a model's check of the upgrade from 0.4.0 (JW6). It had no known cause. Reading the code gave two.

**First cause, fixed.** A dismissal that left no dispute logged an empty checkpoint, which names no version. If a failover kept it without the completion of the check, the next owner found the conflict again. The checkpoint now has its version. Test: `ConflictBudgetTest.findsNoDismissedConflictAgainIfAFailoverKeepsOnlyTheFirstRecordsOfTheDismissal`.

**Second cause, open,** which fits the report. At feature level 4, an upgraded owner logs a collision, and an owner of 0.4.0 marks it and dismisses the mark. The next upgraded owner starts at an earlier checkpoint, and finds the collision again.
The dismissal deletes the mark, whose ID is random, so the store has nothing that tells a dismissed collision from one that 0.4.0 has missed. Dropping both would lose marks, so the conflict returns, and can be dismissed again. It needs an owner of 0.4.0.

**Test.** `StoredMarkTest.findsNoConflictAgainThatAnOwnerOfAnEarlierReleaseHasMarkedAndDismissed` is expected to fail.
