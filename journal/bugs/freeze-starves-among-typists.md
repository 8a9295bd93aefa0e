# freeze-starves-among-typists: a freeze of the latest version got 503 after 15 s among 30 typists

A model tester found it in the fix of [handover-ends-freeze-wait](handover-ends-freeze-wait.md), before any release.

**Cause.** The wrong guess that adjacent changes are rare in a document without conflicts. Each new pair restarted the wait.

**Fix.** During the wait the owner takes edits only from the clients that may owe a report, and asks the others to resend. No client is admitted again, so that set shrinks with each scan.

**Test.** `ProvisionalOriginalTest.freezesAlthoughOtherClientsKeepChangingAdjacentWords`.

**Cost.** The tester's 4 freezes succeeded in 8.5 to 11.8 s. The other typists' edits stay pending for that time, and are rejected if the freeze succeeds.
