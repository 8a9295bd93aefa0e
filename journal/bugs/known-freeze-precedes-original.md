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

**Not fixed.** A timely collision without a shared deletion stays unmarked if its client is lost, or reports after the 4 s. A new owner does not continue that wait, and edits during it do not extend it: a freeze of the latest version must succeed while users type.

A freeze can also fall between the edit of a reconnected 0.3.0 client and the carrier of its original.

**Expected to fail.** In `ProvisionalOriginalTest`: `marksTimelyDigitsOfAClientThatIsLost` and `waitsForTheCarrierOfAReconnectedLevel3ClientBeforeAFreeze`.
