# crash-revives-first-key: after two browser crashes, a corrected key was offered as unsaved

A model tester found it in Chromium, in 7 of 32 rounds. The text was right, but a `9` that had been corrected to `500` came back as `partly_saved`.

**Cause.** A crash loses the removal of an item from `localStorage`. The flag that outdates the item of a deleted record was false for a record's first key, which precedes any write to IndexedDB.

**Fix.** A deletion leaves a tombstone with the record's last revision, in the same transaction, which replaces the flag. It is pruned after a day, once no item remains.

**Test.** "ignores the first item of a deleted record" in the SDK's `indexed-db-store.test.ts`, which fails without the fix. One of 16 rounds of the tester's script reached the trigger, and had no notice.

**Cost.** One more `put` in each deletion, which was not timed.

**Not a bug.** A copied browser profile whose original has corrected and saved an edit still gets `partly_saved` for its own revision. The log does have another version, and a recovery cannot tell which is later.
