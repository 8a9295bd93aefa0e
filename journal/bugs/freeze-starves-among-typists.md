# freeze-starves-among-typists: a freeze of the latest version got 503 after 15 s among 30 typists

A model tester found it in the fix of [handover-ends-freeze-wait](handover-ends-freeze-wait.md), before any release.

**Cause.** The wrong guess that adjacent changes are rare in a document without conflicts. Each new pair restarted the wait.

**Failed attempt.** Taking edits only from the clients that may owe a report. It delayed other edits by 7.2 s, and [sealed a late edit](freeze-admits-last-announcer.md).

**Fix.** That of [freeze-times-out-among-typists](freeze-times-out-among-typists.md).

**Test.** `ProvisionalOriginalTest.freezesAlthoughOtherClientsKeepChangingAdjacentWords`.
