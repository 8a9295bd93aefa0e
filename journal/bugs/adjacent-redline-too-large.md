# adjacent-redline-too-large: the redline of two adjacent versions got 413, "choose closer versions"

The limits of [guards-9](guards-9.md) caused it, and a model tester found it: 80 revisions were pasted over 254,000 characters, and the last was reverted by a restore.

**Cause.** The authors of restored text come from a replay since the creation, whose cost no choice of versions lowers. Its recent deletions were bounded by count and length, but not by the memory of their spans.

**Fix.** Deletions are evicted at half of the memory limit. The replay since the creation returns its memory when it ends, and gets three quarters of the cost limit. If it reaches a limit, the redline goes on without it.

**Cost.** Past those limits, the user who brought the text back is credited with it. The marked text is still the net difference.

**Tests.** `RedlineCostTest.evictsOldestDeletionsByMemory`, `creditsRestorerIfHistoryBeforeFromSeqExceedsLimit` and `reservesCostForEntriesAfterFromSeq`, which fail without the fix.
