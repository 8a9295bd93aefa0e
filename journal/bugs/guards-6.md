# guards-6: one user's small format edits delayed everybody's keystrokes by 1 to 2 s

A model tester found it in 0.3.0. One user toggled italic on 48 documents of 190,000 runs, with 20 bytes an edit.

**Cause.** A format was priced by its length, and not by the runs that it rewrites, so it ran on the event loop. That limit was also per document, so smaller edits in many documents could do the same.

**Fix.** The price includes a bound for the rewritten runs. `LoopShares` gives each user about a tenth of the loop for edits beyond keystrokes. Further ones go to a thread on which users take turns. The run price never refuses an edit by itself.

**Tests.** `ResourceLimitTest.formatsManyRunsOffTheEventLoop` and `limitsTheEventLoopWorkOfOneUserAcrossDocuments`. Both fail without the fix.

**Measured**, once each on a shared machine: another user's keystrokes had p50 950 ms and p99 2,139 ms before, at a load average of 36, and 12 and 61 ms after, at 88. Of the 1,565 format edits, 4 got 429.

**Rejected.** Counting the runs at the edit's indexes: a transformation can move an edit from plain text to dense runs. Charging transformations to the share: in a busy room they are not their user's doing.

**Cost.** In a richly formatted document, an edit of about 90 components or a format of about 5,000 characters now leaves the event loop. A keystroke pays one test for an empty map.
