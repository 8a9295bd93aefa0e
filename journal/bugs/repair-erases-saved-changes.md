# The owner's repair deleted saved formats, suggestions, threads and pastes, unmarked

**Found by** model testers of release 0.5.0, on real processes: sdk-2, sdk-3, sdk-10 and sdk-14.

| Bug | What showed |
|---|---|
| sdk-2 | An undo of two clauses deleted another user's paste of one, with its strike, suggestion, bookmark or thread |
| sdk-3 | An offline undo was deleted together with its user's later format |
| sdk-10 | After that repair, a redo deleted the only remaining copy |
| sdk-14 | A deliberate paste beside restored text was deleted |

**Cause.** `Repairs` compared only text, never asked what the authors had seen, and checked only for later deletions. `CollisionRules` skipped every collision of a repair.

**Fix.** The [repair rule](../repair-rule.md). A client ID such as `repair:x`, which anyone may use, no longer counts as a repair.

**Test.** `erasure-schedules.test.ts` and `repairs.test.ts` in `web/client/test/cluster/simulated`, `web/client/test/regressions/repairs.test.ts`, and `AnchorTrackerTest.movesToTheCopyThatARepairKeeps`.
