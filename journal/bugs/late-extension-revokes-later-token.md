# a paused gateway's extension revoked a token that was issued after the confirmation

**Found by** a model tester on real processes (check-answers-2), with the provider's clock 45 s ahead.

**Cause.** Other gateways took the [extension](wrong-clock-misses-revoked-token.md) for a new revocation, and extended it again to the tokens that they had seen since.

**Fix.** A revocation that arrives before its own date is an extension, and is never extended. The table [keeps the requested one](second-revocation-misses-used-token.md) beside it, so a gateway that reconnects still gets the time of the request.

**Test.** `RevocationFaultTest.lateExtensionSparesTokenThatWasIssuedAfterConfirmation`, `FutureTokensTest`.

**Open**, each with an expected failure in `RevocationFaultTest`. Neither fix was built.

- A token that only a paused or cut-off gateway has seen works at the others until that gateway returns. The confirmation would have to wait for every gateway, or a gateway would have to store each such token before it serves it.
- If the gateway returns after the extension's date, the others take it for a request, and may refuse later tokens of that user. A new token works. Telling them apart needs a mark in the stored revocation, which is a new format.
