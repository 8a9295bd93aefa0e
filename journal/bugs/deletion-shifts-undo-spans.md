# deletion-shifts-undo-spans: the deletion of much text that a copy had formatted blocked it for seconds

**Found by** the fixer of the undo bugs, in a profile on real processes.

Bob makes 35,000 lines bold, and Alice's undo replaces them all. That entry blocked his SDK for 3.6 s.

**Cause.** Each emptied span of his undo history was removed by its own shift of the array.

**Fix.** One deletion removes its spans with one shift.

**Test.** "does not shift the undo history's spans" in the SDK's `entry-cost.test.ts`, which fails without the fix.
