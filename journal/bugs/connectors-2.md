# connectors-2: an edit was lost by `close()` and a navigation, although there was a store

A model tester found it in release 0.3.0. In Chromium, 9 and 5 of 12 such edits were gone. Another tester once lost the last two keys of an offline tab that was closed.

**Cause.** IndexedDB is asynchronous. The first write waited for a Web Lock, each later one waits for its predecessor, and a page that unloads finishes none of them.

**Fix.** In the task of each edit, the state is also written to `localStorage`, under the name of the record's lock. Recovery takes the copy with the higher revision, and a later
write removes it. `createRecord` no longer waits for the lock.

**Rejected, without a trial.** An explicit `commit()` cannot help a write that still waits for the lock or for an earlier write.

**Failed attempt.** The first version wrote in a microtask of the `pagehide` listener. That passed in Chromium, and on an empty page in Firefox, but in the editor Firefox
wrote nothing. The write is now in the listener itself.

**Failed attempt.** Writing only in `pagehide`. On a loaded machine, the item was often absent after Firefox had closed a tab without `beforeunload`; whether the event or the write was lost is not known.
With a write in `beforeunload` too, and a tab that closes as a user's does, 15 of 15 runs passed at a load average of 94. A close that skipped that event still lost the keys in Firefox, so the write no longer waits for any event.

**Failed attempt.** Recovery at first preferred the item in `localStorage`. A second model tester showed that Chromium commits its removal late, so that after a crash it replaced a newer record. An item is now also [discarded if its record has been deleted](crash-revives-first-key.md).

**Failed attempt.** A browser test once saved only `I` of `Indemnity`. By the code, the first key's item can precede its tab's lock, so another tab could recover it and then remove the later revision.
A claim now leaves a record whose lock is requested, and a write removes only the item that it has seen. Unit tests show both; the race was not reproduced in a browser.

**Test.** `web/editor/test/cluster/unloading.test.ts`, in both browsers, which closes the tab without `beforeunload`, and the SDK's `indexed-db-store.test.ts`. An endless transaction in another tab makes the loss of the last keys deterministic.

**Cost.** One synchronous write for each keystroke. At 900,000 pending characters a key took 34 ms instead of 13 on a loaded machine, so a record of over 250,000 is [written as patches](large-record-loses-last-keys.md).
