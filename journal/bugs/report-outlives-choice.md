# report-outlives-choice: a false mark stays after a choice

A model found it by pausing the processes of the SDK's cluster tests, and then repeated it in 7 of 320 runs with random delays.

**Cause.** After a disconnect of under 2 s, or a change to a newline, both the owner and the SDK check a collision. The SDK reports it 2 s after the edit, without wordings. The owner drops a report within an open conflict that has wordings, but not in two cases:

- It widens the report to whole words first, so a report of `Net.` in `Net.Pay` became a second conflict.
- A choice that overtakes the report can leave the reported text in place, as in `not not`.

The test "a choice gives exactly its author's version" took 1.7 s, and failed if it took over 2 s.

**Open, with no attempt at a fix.** Both cases. An SDK that omits reports within a known conflict would not cover one that it learns of late, and could hide a new collision there. The text is right, and **Keep as it reads** removes the mark.

**Tests.** "leaves no mark if a choice overtakes a report" in the SDK's cluster `conflicts.test.ts` is expected to fail. The test of choices now stays offline for 3 s, which passed 640 of 640 runs with those delays. "after a brief disconnect" checks the wordings of the same pairs with the old timing.
