# A suggester's offline formats made later edits slow

A model tester found it on real processes before the release (check-sdk-5). Inserting and bolding a word took 151 ms of CPU time after 400 such words, and 6 ms in 0.5.0.

**Cause.** Since [each such format is a pending edit](../sdk-resubmission.md#composition), the queue is long. An edit that adds formatting reads the whole document to check its size, and `LocalCopy.readRange` composed the whole queue for each such read.

**Fix.** `CompositionCache` keeps the composition of all pending edits but the last, and extends it as the queue grows. It replaces a similar cache of `LineFormatKeeper`, which began anew with each pending edit.
Behind 200 unsent words, five more take 0.60 million blocks of code instead of 3.04 million; behind 200 saved ones they take 1.04 million. The size check still reads every run of the document.

**Test.** "does no more work for a suggester's bold word…" in `web/client/test/unit/entry-cost.test.ts`.
