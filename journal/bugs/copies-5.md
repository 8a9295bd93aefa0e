# copies-5: an invalid edit that was sent once got `client_closed`

A model tester found it in release 0.3.0. A drain had changed the shard's epoch meanwhile.

**Cause.** The gateway repeated the request after its first transmission had closed the client, and passed on the answer to a repetition.

**Fix.** After a transmission with an unknown outcome, the gateway answers `unavailable` instead, as it does for `document_exists`. The caller's own repetition then gets `client_closed`, as documented.

**Rejected.** Answering 400 would need a new field in the link protocol, for the owner to tell the two kinds of repetition apart.

**Test.** `RetriedWriteTest`.
