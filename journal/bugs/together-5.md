# together-5: two prices merged to `300500` with no mark, after a one-way link failure and a closed tab

A model tester found it in release 0.3.0. The tab had received the other price, and then stored another key.

**Cause.** An original that is not yet late was only in memory, while the record had the transformed edits.

**Fix.** The record has the field `heldOriginal`, which a recovery reports like one that it has taken itself. SDK 0.3.0 ignores the field.

**Test.** "reports an original that a closed tab still held" in `web/client/test/unit/persistence.test.ts`.

**Cost.** Each write encodes the held original, if there is one; this was not timed.

The editor's `concurrent-drafting.test.ts` has the case in two browser windows.
