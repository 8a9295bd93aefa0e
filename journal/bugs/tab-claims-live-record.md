# tab-claims-live-record: another tab claimed a live tab's record, and its offline session was not saved

**Found by** a model tester, in Chromium on real processes. A regression of the synchronous write of the first key.

With two offline tabs, one was busy right after its first edit. After it closed, only that edit was saved; the rest came back as a rejection, without its deletions.

**Cause.** The record's Web Lock was requested in the task that wrote its first revision to `localStorage`. The request left a busy renderer only afterwards, so the other tab saw neither a holder nor a request.

**Fix.** With `IndexedDbStore`, a document requests its lock when it opens. Other stores are still called at the first edit.

**Test.** `unsaved-edits.test.ts`, "a tab holds the lock of its record before its first key", which failed without the fix.
