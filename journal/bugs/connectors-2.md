# connectors-2: an edit was lost by `close()` and a navigation, although there was a store

A model tester found it in release 0.3.0. In Chromium, 9 and 5 of 12 such edits were gone. Another tester once lost the last two keys of an offline tab that was closed.

**Cause.** IndexedDB is asynchronous. The first write waited for a Web Lock, each later one waits for its predecessor, and a page that unloads finishes none of them.

**Fix.** At `close()`, `beforeunload` and `pagehide`, a state that the store still lacks is written to `localStorage`, under the name of the record's lock. Recovery prefers that item, and a later
write removes it. `createRecord` no longer waits for the lock.

**Rejected, without a trial.** An explicit `commit()` cannot help a write that still waits for the lock or for an earlier write.

**Failed attempt.** The first version wrote in a microtask of the `pagehide` listener. That passed in Chromium, and on an empty page in Firefox, but in the editor Firefox
wrote nothing. The write is now in the listener itself.

**Failed attempt.** Writing only in `pagehide`. On a loaded machine, the item was often absent after Firefox had closed a tab without `beforeunload`; whether the event or the write was lost is not known.
With a write in `beforeunload` too, and a tab that closes as a user's does, 15 of 15 runs passed at a load average of 94. A close that skips that event can still lose the keys in Firefox.

**Test.** `web/editor/test/cluster/unloading.test.ts`, in both browsers. An endless transaction in another tab makes the loss of the last keys deterministic.

**Cost.** No further write while typing. A record beyond the quota of `localStorage` still depends on IndexedDB.
