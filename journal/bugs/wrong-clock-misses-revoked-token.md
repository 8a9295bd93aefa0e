# one wrong clock made a confirmed revocation miss earlier tokens

**Found by** a model tester on real processes (record-2-6), with the operator's clock 2 minutes behind, or the provider's 45 s ahead.

**Cause.** `admin revoke` used its machine's clock, and a token's `iat` may be up to 60 s ahead.

**Fix.** The command takes the median of the sequencers' clocks. A gateway remembers tokens that arrived before their `iat` (`FutureTokens`), and extends a later revocation of that user to them, for the whole cluster.

**Test.** `RevocationFaultTest.revocationCoversTokenWhoseIssuerHasClockAhead`. The command's clock was checked only by the tester's script.

**Limit.** A token that no running gateway has seen cannot be told from one that was issued after the revocation.
