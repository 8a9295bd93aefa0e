# upload-forwarded-repeatedly: one large paste delayed other documents for 21 s

**Found by** a model tester, on real processes of 0.3.0. Gateways sent at most 15 Mbit/s, so one transfer of the paste took 6.2 s. Keystrokes in other documents waited 21.7 s.

**Cause.** A client resends after 1, 2 and 4 s. That costs it one empty part, but `EditForwarder` sent the whole stored edit to the owner each time.

**Test.** `TransferPartsTest.uploadIsForwardedOnceWhileItsAnswerIsPending`.

**Fix.** A connection forwards an upload again only after the owner's `RESEND`, or after a `RESET`. That `RESEND` gets the client's latest attempt, which would otherwise ignore it. A client that reconnects still causes another transfer.

Refusing a resend while the link is unwritable was rejected (reasoned, not built): the link is writable before the edit commits, so a second copy would still follow.

**Measured.** In the same case, other documents wait 6.6 s, which is one transfer. A typist in the pasted document still waits 20 s. That fits the transfer plus two clients' downloads of the paste at that rate (computed, not isolated).
