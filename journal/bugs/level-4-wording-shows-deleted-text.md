# at feature level 4, a wording showed text from between two tokens

**Found by** a model that read the journal and the limits (JS1).

**Cause.** A resume token of that level has no times, so the gateway assumed uninterrupted access.

**Fix.** It assumes an interruption, unless the JWT covers the entry after the token's version. A running gateway of 0.4.0 still sends unmasked entries.

**Test.** `InterruptedAccessTest.gainsNoVersionBetweenItsTokensAtLevel4`.
