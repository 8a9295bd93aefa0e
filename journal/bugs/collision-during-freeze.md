# collision-during-freeze: a freeze sealed a collision that happened during its own wait

A model tester found this regression of the fix of [known-freeze-precedes-original](known-freeze-precedes-original.md). Two users each added a digit to `250` while a freeze waited, and `25005` was frozen without a mark.

**Cause.** The freeze included edits that followed its request, but waited only for the reports of earlier ones.

**Fix.** From feature level 4, for 6 s after a freeze request, the owner logs a provisional original for every edit within 8 characters of a concurrent entry. The freeze already waits for logged checks. Extending the wait instead would let typists delay a freeze indefinitely.

**Failed attempt.** With a distance of 32 characters, 300 typists in adjacent lines made a freeze time out with 503.

**Cost.** More checks in those 6 s, even if the freeze is refused, and they can mark a half-typed word. With 300 typists at a load average of about 75, the first of 4 freezes on a new cluster got a retryable 503, and the others took 4.2 to 4.5 s. Without the fix, 4 of 4 succeeded in 2.2 to 4.6 s. Each build was run once.

**Test.** `ProvisionalOriginalTest.freezesNoUncheckedCollisionThatFollowsTheRequest`, which was an expected failure before the fix.

**Replaced.** The scan of [handover-ends-freeze-wait](handover-ends-freeze-wait.md) covers these edits too, so the extra checks and their cost are gone.
