# clients-7: the Java client stopped after a rotation of the JWT secret

A model tester found it in release 0.3.0. Its supplier had a valid token, and was never asked.

**Cause.** The cached token was dropped only after `token_expired`.

**Fix.** As in [clients-6](clients-6.md), and `invalid_token` drops the cached token.

**Test.** `TokenChangeTest`. **Cost.** With a supplier that never returns a valid token, futures wait instead of failing.
