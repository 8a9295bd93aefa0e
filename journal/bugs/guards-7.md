# guards-7: slow readers at feature level 1 ended a gateway

A model tester found it on `672cf1ba`, with real processes. About 100 connections that did not read each held their own copy of a 9 MB entry, until `OutOfMemoryError`.

**Cause.** Only entries that are sent in parts were reserved. Whole entries, and control messages ([guards-8](guards-8.md)), went to the socket's backlog outside the budget.

**Fix.** Both go through `ClientSession.sendReserved`, which charges a message to its user before it is queued and until it is written. A message that readers share counts once. Exempt are messages of up to 16 KiB on a writable connection, and of up to 256 bytes on any other.

**Tests.** The gateway's `FairShareTest.chargesLargeEntryToStalledReaderWithoutParts` and `chargesQueuedControlMessagesToStalledReader`; both fail without the fix.
