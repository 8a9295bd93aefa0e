# paste-before-deletion: a clause that was pasted before its original was deleted lost its conflict

A model's review of release 0.3.0 named it, and a test reproduced it.

**Cause.** A mark searched only the inserts that followed the deletion of its passage.

**Fix.** At such a deletion, `RecentPastes` reads that user's last four unchanged pastes from the last 1,000 entries. The mark moves to one that has the passage with all of its context. A copy that was edited before the deletion stays unmarked.

**Test.** `MarkPersistenceTest.followsAClauseThatIsPastedBeforeItIsDeleted`.

**Cost.** One read of those entries for each entry that deletes an open conflict. It was not timed.
