# delayed-check-reopens-dismissal: a dismissed conflict opened again under another ID

A model tester found this regression with real processes; no release had it. Two users collided in a word and then in a number. A third dismissed the number's conflict, which returned 2 s later.

**Cause.** The SDK marks a collision at once. The owner's check of the same collision waited behind that of the word, so its mark had nothing left to join.

**Fix.** The worker remembers the last 16 conflicts that were dismissed while checks were pending (`RecentDismissals`). It drops a check's mark on the same text that would have joined one of them without changing its ID. After a failover it remembers none, and the conflict opens again, which is the safe side.

**Rejected.** Making the dismissal wait for the checks would have delayed the SDK's later marks, which are sent in order, for up to 10 s.

**Test.** `LateDismissalTest.dropsOnlyTheDelayedMarkOfTheDismissedConflict`.
