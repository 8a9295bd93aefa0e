# wording-change-misses-return: text came back unmarked while its chosen copy was deleted

**Found by** seed 1230242944 of the [random schedules](../id-links.md), which also lists the rarer misses of the following searches.

Bob chooses a wording with `valid`, which a conflict had deleted. Carol restores the first version, and Bob then undoes his choice. `valid` stays, without a mark.

**Cause.** A wording has new IDs. Its deletion was compared with a return of the old IDs only if the deletion was logged first, and its formats never.

**Fix.** `IdLinks` links both, and finds their collisions in any order.

**Test.** `chosen-text.test.ts`: "marks restored text that a choice had repeated, once that choice is undone", and "a paste repeats a wording that gets the concurrent change".
