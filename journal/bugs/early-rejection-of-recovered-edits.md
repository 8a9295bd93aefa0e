# `waitUntilSaved()` resolved although recovered edits had been refused

A model tester found it in release 0.5.0 (sdk-13), on any link that was fast enough for the refusal to precede the end of `openDocument`.

**Cause.** Only callers that were already waiting got the error, and the open discarded it.

**Fix.** `Recovery` keeps the error until a call of `waitUntilSaved()` has had it, or the rejections are dismissed. A new comment waits only for its own copy's edits.

**Test.** "rejects the next waitUntilSaved if recovered edits are rejected before the document has opened" in `web/client/test/unit/persistence.test.ts`.
