# recovery-deletes-last-copy: a recovery and an offline user each deleted one copy of a doubled wording

**Found by** a model tester, on real processes, in 4 of 4 runs. A closed tab has left `500500`. Bob deletes the first `500` offline, and Alice reopens the document, whose recovery deletes the second. The result is `Pay  now`, and is marked.

**Cause.** The two deletions are concurrent, and do not overlap. Since the recovery also removes a duplicate after later entries, this happens in more cases.

**Fix.** A recovery deletes nothing any more. The owner deletes the second copy as soon as it has checked the entry, so no doubled wording waits for a tab to reopen.

**Test.** "A wording that inserts appears once" in `web/client/test/cluster/simulated/resolving.test.ts`.
