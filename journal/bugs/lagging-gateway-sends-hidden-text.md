# a lagging gateway sent text from before `historyFrom` or the token's issue time

**Found by** two model testers (access-15, record-2-5), who delayed or cut a gateway's links for 0.6 s.

**Cause.** Cached snapshots and masks took the gateway's head for the current version.

**Fix.** `HeadConfirmation` delays the open until the gateway has the entries that the token hides. See [version-access](../version-access.md).

**Test.** `LaggingGatewayTest`.
