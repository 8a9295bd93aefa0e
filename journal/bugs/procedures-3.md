# procedures-3: a conflict of release 0.2.0 was lost when its clause was moved or a choice was undone

A model tester found it in release 0.3.0, after an upgrade.

**Cause.** Such a mark has no text. The table read it at the end of a round, and only if the mark was still open then. Marks from clients had the same fault.

**Fix.** The replay reads a missing text in the mark's own version, before the next entry. No result depends on where a round ends.

**Test.** `MarkPersistenceTest.reopensAMarkWithoutTextThatEndedBeforeItsRound`.
