# token-times: a token with an extreme `exp` or a future `iat` stayed valid

A model tester and a model reviewer left these as leads. An `exp` near -9.2e15 overflowed the remaining lifetime, and an `iat` in milliseconds followed every revocation.

**Fix.** A negative expiry counts as 0. An `iat` over 60 s ahead counts as absent, so every revocation covers it. Refusing such tokens would have stopped providers that work today.
A numeric `sub` still equals its decimal string: both come from one trusted issuer, and nothing was changed.

**Tests.** `TokenTimesTest.refusesExpiryWhoseDistanceOverflows` and `revocationCoversTokenWithIssueTimeInMilliseconds`; both fail without the fix.
