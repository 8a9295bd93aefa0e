# guards-5: a redline credited an editor's sentence to the other party

A model tester found it on `672cf1ba`, with real processes. An editor deleted letters of the other party's text, and inserted them elsewhere under the `clientId` of a restore.

**Cause.** The replay trusted that ID if the concatenated inserts equalled the deleted text, at any position. A forged format change passed with no comparison at all. `RecentDeletions` also took any subsequence of forward deletions for an undo, so `2500` in place of `250000` kept the earlier author.

**Fix.** Gateways refuse that ID from clients, but older logs may hold it. `HistoryReplay` therefore traces an entry only if its result equals the source version. If other entries overtook it, the replay computes the restore, transforms it through them, and requires the logged delta; it also tries the restore that 0.3.0 computed. Any other entry is an ordinary edit. A later change to `NetDifference` can make an overtaken restore fail this check, and its text is then the restorer's.

An undo must match consecutive deletions. A real restore on a stale base can still assemble a word from another user's letters; [api-19](api-19.md) credits that word to the user who separated them.

**Tests.** In `RestoringEditTest`, the two with `ForgedRestoreId` and `creditsWordThatOvertakenRestoreAssemblesToItsAssembler`; `RedlineAuthorsTest.takesNoPartOfForwardDeletionsForUndo`. All fail without the fix. The tester's script now ends at the gateway's refusal, so only these tests reach the replay. [Cost](guards-9.md#cost).
