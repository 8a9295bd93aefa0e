# viewer-reads-text-between-tokens: a returning viewer received text that was deleted while it had no token

**Found by** a model tester. A resume token never expires, so a viewer without the history permission resumed by entries across any gap in its access.

**Fix.** `ViewerAccess` compares the first missed page with the JWT's `iat`. If an earlier entry deletes or formats, the viewer gets a snapshot, also in place of a partial download. The page comes from the shared fetch, so a reconnect storm still costs one read per document.

**Rejected, by reasoning.** An expiry in the resume token needs a new format, which earlier gateways refuse, and misses revocations. Masking deleted text in the entries would also cover editors, but needs all missed entries in memory for each client.

**Costs and limits.** A viewer that gets a new JWT for every connection reloads a document in which someone has just deleted. A client accepts no snapshot during a move, so the refusal is retryable for 10 s. Editors are exempt, because a refusal would strand their unsaved edits. So is the author of a missed entry, who must learn that it was saved.

**Test.** `ViewerResumeTest`.
