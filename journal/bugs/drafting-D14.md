# drafting-D14: a link without a configured gateway blamed the connection after 30 s

A model tester found it in release 0.3.0.

**Cause.** The Content-Security-Policy blocks such a gateway, which looks like an outage to the SDK.

**Fix.** The page uses only the link's gateways that `editor.json` lists or that are its own origin, and reports a damaged link if none remains. A first attempt waited for `securitypolicyviolation` events; Firefox fails with an exception before that. A link whose `#` is percent-encoded got the API's JSON error; the gateway now redirects it. A relative redirect looped if the fragment had a slash, as a model tester found.

**Test.** `web/editor/test/cluster/damaged-links.test.ts`.
