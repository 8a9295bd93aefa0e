# clients-6: one invalid token stopped a document for good

A model tester found it in release 0.3.0. The token function returned a proxy's error page once, and the pending typing was never sent.

**Cause.** The SDK took every error that the gateway calls permanent as such, although the function can return another token.

**Fix.** Once a document is loaded, `invalid_token` is retried like `token_expired`. A first open still fails at once, and a revocation still stops the document. The editor asks for a new link.

**Test.** `web/client/test/unit/token-changes.test.ts`.
