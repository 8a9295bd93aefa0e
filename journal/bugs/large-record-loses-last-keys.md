# large-record-loses-last-keys: a tab with over 250,000 unsaved characters lost its last keys

The fix of [connectors-2](connectors-2.md) left it open. It needs a tab that closes before IndexedDB has written, and whose `pagehide` write is lost, as in a busy Firefox.

**Cause.** The synchronous copy in `localStorage` was the whole record, so a large one waited for an unload event. One beyond the quota had no copy at all.

**Fix.** Every key is written in its own task. For a large record, the copy is a chain of patches that starts at the last revision which IndexedDB has confirmed, and passes through the one that is being written. Recovery applies it from whichever it finds.

**Rejected, without a trial.** Writing the whole record for each key stops at the quota. One patch from the stored revision is as large as the record once a user has typed at both ends of a paste.

**Tests.** "the keys after 300000 unsaved characters" in the editor's `unloading.test.ts` fails without the fix. It passes in both browsers, as does the case of 6,000,000. The SDK's `revision-chain.test.ts` has the property tests.

**Cost.** In Chromium, the median of 21 keys took 4.3 ms instead of 3.0 at 900,000 pending characters, 13.9 instead of 9.5 at 3.9 million, and about 1 ms as before with a small record (one run each, SDK only).

**Limit.** A single change beyond the quota is stored only by IndexedDB, because a page has no other synchronous storage.
