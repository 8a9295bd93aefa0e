# api-3: a freeze was answered with 429 and had frozen the document

A model tester found it on `672cf1ba`, with real processes. The gateway committed the freeze, and then read and hashed the content under the user's share, which was full.

**Fix.** Any failure after the commit is a 503 that says that the document is frozen; repeating the request returns the freeze. No other route has a step after its write. A retransmitted mark that meets a freeze now also gets 503 instead of 403.

**Test.** `RetriedWriteTest.answers503IfDigestOfCommittedFreezeIsRefused`, which fails without the fix.
