# freeze-seals-unseen-conflict: the freeze dialog sealed a conflict that it had never listed

**Found by** a model reviewer, by reading, and reproduced in Chromium on real processes. Release 0.3.0 has the same dialog.

An administrator accepts the listed conflicts and presses Freeze. Another conflict is marked before the request arrives, and the document is frozen with it.

**Cause.** The dialog sent `"ignoreConflicts": true`, which covers every conflict and skips the wait for late marks.

**Fix.** `ignoreConflicts` also takes a list of IDs, and the dialog sends those that it displayed. The owner waits as for any freeze, and refuses if another conflict is open. A conflict that a later merge joins has a new ID, so it must be accepted again.

**Rejected.** The dialog could dismiss the accepted conflicts and then freeze without the option. That needs no new field, but a refused freeze would leave those passages unmarked.

**Cost.** Such a freeze can now wait 4 s, or get `overloaded`, like one without conflicts. A gateway or an owner of 0.3.0 refuses it, so during a rolling upgrade the conflicts must be resolved or dismissed first.

**Test.** The editor's `history.test.ts`, "a freeze stops at a conflict that is marked after the accepted list was read", failed without the fix. `FreezeWaitTest` and `ConflictClusterTest` cover the owner and the request's syntax.
