# wording-omits-split-line: a wording lacked the second half of a clause that its author had split

**Found by** a model tester, in Chromium and through the SDK. Release 0.3.0 has it too.
Alice pressed Enter before `This does not apply to defective goods.`, while Bob deleted the clause. Her wording restored the obligation without that exception.

**Cause.** Against deleted lines, a wording omits its unchanged last lines. The second half equalled the end of the old line, and counted as one.

**Fix.** An omitted line must start a line of the base too.

**Test.** Three rows of `OriginalCheckerTest.comparesByWord`, which failed without the fix.
