# reopened-conflict-lacks-wordings: after a failover, the undo of a choice brought back no wordings

**Found by** a model tester. A redo then left a false mark.

**Cause.** Stored wordings were found by the conflict's ID, and an undo gives it another. Only the SDK repeated the dismissal in a redo, and only if it knew the wording.

**Fix.** Stored wordings also name the hunks of their parties, and a checkpoint keeps those of the last 50 ended conflicts. The owner takes an edit that exactly reverts the undo of a choice for that choice.

**Test.** "With a failover …" and "a redo ends the conflict before the wordings are back" in `web/client/test/cluster/simulated/resolving.test.ts`.
