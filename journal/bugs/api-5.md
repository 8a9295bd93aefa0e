# api-5: an HTTP edit got 200 and was not applied

A model tester found it on `672cf1ba`, with real processes. There were four ways, all under a saved `clientId` and `clientSeq`: equal operations on a later base, a `restore:` ID, a deletion that looked pipelined, and a comparison that was too costly.

**Cause.** The comparison with the saved entry had two results, and in doubt it chose success.

**Fix.** `ResendComparison` has three, and doubt gives the new error `outcome_unknown`. A base at or past the saved entry is another edit. A pipelined edit is compared by transforming the entry back to the sender's copy, instead of by its inserted text. Gateways refuse a client's `restore:` ID, over HTTP and in `OPEN`.
A digest of each submitted edit in the log would be exact, but costs every keystroke bytes, and a client that resends has usually transformed its edit; it was not built.

**Tests.** `ResentEditTest`, `HttpServerTest.refusesEditWithClientIdOfRestore` and `SessionRulesTest.refusesOpenWithClientIdOfRestore`; all six fail without the fix.
`RequestTest.answersOldDuplicateWithOriginalSeqEvenAfterClosure` had asserted the first way, success for a base after the entry, and now expects `client_seq_reused`.
