# valid-tls-pair-refused: a gateway did not start with a matching P-521 or Ed25519 pair

**Found by** a model tester, on real processes. It was a regression of [mismatched-tls-key](mismatched-tls-key.md).

**Cause.** The handshake at the start used BoringSSL's client, which does not offer these signature algorithms.

**Fix.** The client is the JDK's. Of the tester's 26 pairs, all 8 mismatches are still refused, and every pair that 0.3.0 serves is served, except a certificate of 34 kB. The JDK rejects a chain over 32 KiB, in the Java client too, so that is now a stated limit.

**Test.** `ClientTlsTest`. Its new case first passed without the fix, because only `lattice.jar` had BoringSSL. The gateway's tests now have it too, and the case failed.
