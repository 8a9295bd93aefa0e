# route-omits-stalled-gateway: a test found a document's clients on both gateways

"gathers a document's clients" in `web/client/test/cluster/proxies.test.ts` failed once on a loaded machine, with 4 and 4 connections instead of 0 and 8.

**Cause.** A client gets one route, at its open, and that lists only the gateways that the sequencers hear. The test opened its clients directly after a restart. A model reproduced the result by pausing the document's gateway for 1.5 s just before the opens.

**Fix.** Of the test only, because any gateway serves any document. It reopens its clients until they gather, within the same 70 s.
