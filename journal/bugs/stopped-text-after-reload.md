# stopped-text-after-reload: a reload hid unsaved text if the document no longer opened

A model tester found it in release 0.3.0. The user had been revoked, or the cluster restored from a backup without the document.

**Cause.** Only an open document read the store.

**Fix.** After a final refusal of a verified user, the failure page displays the text of that user's records, and leaves them in the store. A page that stops with `document_not_found` also says that it may hold the only copy.

**Test.** The test of a revocation in `web/editor/test/cluster/lifecycle.test.ts`.
