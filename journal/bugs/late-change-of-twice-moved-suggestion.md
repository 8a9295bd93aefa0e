# A late change of suggested text that had moved twice was lost without a mark

**Found by** a model tester of the [repair rule](../repair-rule.md), as check-repairs-1. Release 0.5.0 did not have it. An offline user deleted "not" in a suggested clause, which another user moved twice. The clause was accepted and frozen with that word.

**Cause.** The fix of [suggestion-causes-repair](suggestion-causes-repair.md) made every suggested insertion a copy of its source, and a dispute followed only one copy. The second move had deleted that one.

**Fix.** Text that was deleted as a suggested insertion keeps its identity when it is pasted as one, so two equal moves also give it once. A dispute follows the copies of a copy, which covers repeated suggested moves of ordinary text.

**Test.** check-repairs-1 in `web/client/test/regressions/repeated-text.test.ts`, and `web/client/test/cluster/simulated/suggested-moves.test.ts`.
