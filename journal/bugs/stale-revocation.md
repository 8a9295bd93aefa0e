# stale-revocation: a delayed attempt of a revocation revoked the token that was issued after it

A model tester found it with real processes. A paused gateway delivered its attempt after the retry had succeeded elsewhere, and the user's open copy stopped.

**Cause.** Each attempt was dated when its gateway read it, and `Idempotency-Key` was ignored: revocations are not in a document's log, where the other writes' keys are.

**Fix.** A stored revocation keeps the IDs of the last eight requests that it fulfils. An attempt with such an ID changes nothing and is answered with the stored time. Release 0.3.0 ignores the field.

**Test.** `RevocationRelayTest`.
