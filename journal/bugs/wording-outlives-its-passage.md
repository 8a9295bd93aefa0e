# wording-outlives-its-passage: the SDK offered a wording of a passage that had changed

**Found by** seed 1230070444 of the [random schedules](../id-links.md).

Alice moves the first part of a marked passage. Until the next list arrives, she is still offered Bob's wording of the whole passage. Choosing it repeats the other part, and reverts a concurrent deletion there without a mark.

**Cause.** `MARKS` tells only whether a conflict has wordings. The SDK copied those of the previous report without moving it past the entries in between.

**Fix.** It keeps them only if no entry has changed the passage, and both reports have the same range.

**Test.** `resolving.test.ts`: "offers no earlier wording that would repeat a part of the passage which a move has left behind".
