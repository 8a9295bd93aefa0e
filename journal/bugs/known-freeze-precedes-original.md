# known-freeze-precedes-original: a freeze sealed an edit whose original had not arrived

The journal of release 0.3.0 named it, and a model tester reproduced it at a round trip of 3 s: `300500` was frozen, and never marked.

**Cause.** A client learns that its edit was overtaken only from the log, so its original follows the edit by a round trip. Until then no check was pending. If the client was lost, none ever was.

**Fix.** The owner's bridge already is an original. From feature level 4 the owner logs it as a provisional one, if the edit has lost a deletion, or has missed a late entry and one near it. Such a batch can end in the middle of a word, so its marks offer no wordings.
The owner cannot see what a client has transformed itself, so both clients copy an original into the edits that precede its carrier. Those of 0.3.0 do not.

That leaves timely edits that delete nothing twice, such as two digits added to one number. Only the client can tell those from two typists. So a freeze also waits until 4 s after the last edit before its request that was concurrent with an entry within 32 characters.

| Option | Result |
|---|---|
| Only the wait | Rejected: it closes nothing for a lost client or a failover |
| A freeze fails until an announced original has arrived | Not built: a lost client would block it without showing where |
| The owner checks every edit that touches a concurrent one | Not built: two typists at one index would be marked at their first keys, and each key would cost a check |

**Test.** `ProvisionalOriginalTest`.

**Cost.** Each edit has 9 more bytes from its gateway to the owner, which name the first version that its user may read. An overtaken keystroke scans the positions of its concurrent entries a second time, which was not timed. Where people type within 32 characters of each other, a freeze takes up to 4 s.

## What that left open

[handover-ends-freeze-wait](handover-ends-freeze-wait.md) replaced the wait. Two cases remained, each with an expected failure in `ProvisionalOriginalTest` that now passes.

**A timely collision in a number, whose client is lost or watches no words.** The owner logs a timely original for an overtaken edit that inserts a digit, or deletes next to one, near a concurrent entry. Its check compares only passages in which both sides changed one number, which no further typing repairs. The test is `marksTimelyDigitsOfAClientThatIsLost`. Letters cost no scan of the concurrent entries any more.

**The late edit of a client of 0.3.0.** It arrives transformed, like any other edit. Only the gateway can tell that it starts a resend, so the gateway attaches an announcement, and a freeze waits 4 s after that entry. The tests are `waitsForTheCarrierOfAReconnectedLevel3ClientBeforeAFreeze` and `NegotiationTest.announcesOriginalsForThePendingEditsOfALevel3Client`. If such a client is lost before it sends the original, no server can know what it had seen.
