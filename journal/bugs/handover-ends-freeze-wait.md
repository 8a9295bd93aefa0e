# handover-ends-freeze-wait: a freeze sealed a collision after its owner's stop

A model tester found it with real processes, in three of three trials.

**Cause.** The time of the last concurrent edit was only in the owner's memory. The same timer missed [deletion-between-keys](deletion-between-keys.md), and did not cover [edits that followed the request](collision-during-freeze.md). It also started for any two edits within 32 characters, so typists in adjacent lines used 4 s of a freeze's 5 s, and their extra checks the rest: the freeze got 503.

**Fix.** A freeze holds new edits, and `RecentCollisions` scans the last 6 s of the log for changes of two clients in the same or adjacent words of the version to be frozen. If there are none, it needs only the logged checks. Otherwise it releases the edits, waits until the last such change is 4 s old, and scans again. Ages count from the last entry's time, so no owner's clock shortens the wait. The timer and the extra checks are removed.

| Option | Result |
|---|---|
| Hold edits for the whole 4 s | Rejected: the SDK reports only words whose edits are acknowledged, and an original travels with an edit |
| Mark what the scan finds | Rejected: the log does not show what each author had seen, so sequential corrections would be marked |
| Check every concurrent edit near another | Rejected: half-typed words would be marked. Only [numbers](known-freeze-precedes-original.md) are checked that way |

**Test.** `ProvisionalOriginalTest.waitsForAReportAfterAChangeOfOwner` and `freezesAmongTypistsInAdjacentLinesWithoutAWaitOrACheck`.

**Cost.** A freeze takes 4 s if the last changes of a document were by two clients in adjacent words, however long ago. It can hold edits for 5 s instead of 1 s, and gets 503 after 15 s if two people keep changing the same word. With 300 typists at a load average of 75, 4 of 4 freezes succeeded in 1.1 to 1.7 s (one run).

**Also found.** The wait exposed a false mark that an immediate freeze had hidden from the test "a redo that restores the exact text". The SDK kept watching the words of an undo that it had marked, and marked them again 2 s after the redo. It now forgets them with the first mark.
