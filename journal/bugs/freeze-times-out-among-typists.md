# freeze-times-out-among-typists: a freeze of the latest version is refused while people type

**Found by** a model tester, on real processes.

A regression of `9b20f59b`. One typist on the SDK of 0.3.0, or below level 4, presses Backspace every 3 s; or two users take turns in one line. Every attempt gets 503 after 15 s.

**Cause.** Each possible undo restarts the wait of 4 s, even without another client, and `RecentCollisions` counts sequential edits. That commit deleted `freezesAlthoughOtherClientsKeepChangingAdjacentWords`.

**Fix.**

| Trigger | Change |
|---|---|
| Backspace | The SDK of 0.3.0 marks no undo that is one deletion, so no server announces one. Nor does a freeze wait for a document's only author |
| Feature level 3 | The SDK and the gateways announce from level 3, which an owner of 0.3.0 ignores. The owner guesses only for a gateway of 0.3.0 |
| Turns | A waiting freeze records each new entry's `baseSeq`. `WordActivity` exempts a change whose client had received the adjacent one, if both insert separate words, or it follows a pause of 2.5 s |

A `baseSeq` hides a change that the client has transformed itself. So the SDK announces such an edit, and an edit within 1 s of its client's last one counts with that one's `baseSeq`.

**Rejected.** Exempting every sequential edit. The SDK also marks a word in which its user types on, or whose selection it replaces, within 2 s of another's change.

**Tests.** The deleted test is back, unchanged. It, 8 cases of `FreezeWaitTest` and 2 of `NegotiationTest` fail without the fix. `FreezeWaitTest` expected `overloaded` for that test's sequential edits, and now makes them concurrent.

**Cost.** On real processes at levels 3 and 4, the Backspace cases froze in 0.02 to 4.1 s, and five kinds of turns in 4.1 to 7.5 s. Two users who keep typing into one word still get `overloaded`: a freeze that delays no edit could only seal their last keys unchecked.

**Incomplete at first.** A second model tester starved the freeze with turns that each had a corrected key. As in the SDK, one deleted character now counts as typing, and belongs to the word before it. All 28 of that tester's cases then froze, in 3.6 to 7.9 s.

**Open.** Users of the SDK of 0.3.0 who keep starting runs under 4 s apart still get `overloaded`. `FreezeWaitTest.freezesWhileClientsWithoutAnnouncementsKeepStartingRuns` is expected to fail.

That SDK sends the same bytes for the first key of a run and for an undo that it marks a round trip later. Its edit history does not tell them apart either:

| Exemption, not built | The undo that it would seal |
|---|---|
| The client has logged no deletion there | Its deletion was transformed away by another user's, before it was sent |
| No other client has edited since this one's first entry | That entry was an offline edit, and followed the other's |
| The client's last typed text still exists, so an undo would delete it | That text was submitted with `undo: "none"` |

So a freeze that delays no edit must wait or risk a sealed conflict, and it waits.
