# A repair extended a thread to the whole restored clause

**Found by** a model tester of the [repair rule](../repair-rule.md), as check-repairs-7. Release 0.5.0 did not have it. A thread covered the end of a clause and the start of the next. Two users deleted the first clause, and both undid that.

**Cause.** The second copy was inserted inside the thread's range, so `KeptCopies` added all of the kept copy when the repair deleted it.

**Fix.** A range whose first and last characters survive the repair gets no kept copy.

**Test.** check-repairs-7 in `web/client/test/regressions/repeated-text.test.ts`.
