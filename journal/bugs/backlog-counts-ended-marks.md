# backlog-counts-ended-marks: edits without a conflict marked the whole document

A model tester found this regression of [check-backlog-after-overload](check-backlog-after-overload.md). Two users deleted the same words in 4,000 lines.

**Cause.** The limit of 2,000 marks also counted those that only await a paste.

**Fix.** It counts open marks.

**Test.** `CheckBacklogLimitTest.countsNoDeletionThatOnlyAwaitsAPaste` fails without the fix.
