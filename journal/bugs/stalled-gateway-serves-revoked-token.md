# a revoked token edited, deleted and read through a gateway that was paused or cut off

**Found by** a model tester on real processes (record-2-1), with a pause of 18 s or a cut of 1.3 s.

**Cause.** Only the gateway checked revocations, before the call, against a list of unknown age.

**Fix.** A request carries its token's `iat`, and the owner checks it. A stream's edit is refused for a resend while its gateway has not acknowledged a revocation of its user. See [the design](../revocations-at-owners.md).

**Test.** `RevocationFaultTest`, over every route, a stream's edit and a snapshot.

**Limit.** A gateway whose live link alone is stalled can still give a revoked token a snapshot that it has cached, or is loading for another user.
