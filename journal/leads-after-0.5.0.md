# Leads from the tests after 0.5.0

Model testers noted these suspicions without time to confirm them. Each is from reading the code, unless it says that it was seen. None has a test.

## Hidden history and answers

- A hidden thread that moves or changes sends `COMMENTS_CHANGED` to readers who cannot list it.
- A line keeps `style` or `runStyle`, and so the key of an encrypted entry, when its list is removed or a field's result is overwritten.
- An accepted suggested move before `historyFrom` hides a thread whose text still exists. A thread that 0.5.0 shared on deleted text is visible only to its commenters, until somebody replies.
- A Word import that is repeated across `raise-level 6` has other content, so it probably gets 409.
- `LeaseClock` stops during a pause, and `CatalogRead` does not confirm the epoch, so a resumed owner may answer with an old listing. Two attempts gave right answers.
- `DELETE ?frozenSeq=` and a conflict's `DELETE ?seq=` do not require the generation.
- `HttpStream.receivingLargeBody` may stay set after an aborted request, which would limit that stream's requests to 16 KiB.

## Clients

- A former editor's acceptance of a pure deletion is resubmitted as a suggested deletion, and reported as saved. `mergeIntents` drops `sources` and `dismissals`.
- While one tab holds a record's lock and cannot connect, another tab of that user shows "Saved". Seen once: a viewer's notice stays after another tab has saved the text.
- Seen: about 8% of resubmissions had a conflict where the control had none, or other marked text.
- Java's `PendingEdits.add` composes a suggester's format into their unsent insert, as in sdk-11. An `Error` in the function given to `edit` never completes its future.
- Seen once each: a first row of a nested table lands in a concurrently inserted outer column; undoing a row's deletion returns a concurrently deleted column with only that row's value.
- Seen: a suggested deletion of a row displays a nested table's last cell outside it, and dragging a row's cells onto another row nests them.
- Seen: in a host page, `setBlockType` and `splitBlock` in a cell split the table.

## Sequencers

- A running segment can hold 1,024 images if a conflict is open and edits never pause. `CachedVersions` assumes 100 bytes per entry.
- An acceptance and a rejection in parts can interleave, and a part can exceed the document's format limit although the whole decision would not.
- `restoreManifest` runs before `repairCurrentFile`, so the copy is unused if `CURRENT` is damaged too.
- Seen: one truncated table file discarded a whole small store. With overlapping bad blocks, a document answered 200, and 500 from the next owner.

## Recovery and the archive

- The time does not order recoveries within 18 hours of each other. A third one, from a disk that missed the second, can get an epoch that does not exceed the second's.
- An `acceptedEpoch` that is damaged to a huge number passes its check.
- `force-recover --lost-sequencers` warns only of edits, but also drops holds and deletions.
- Seen once: a coordinator binds ZooKeeper's ports to its resolved name instead of `--bind`, and exits while DNS has its former address.
- Seen once: after a user edits `ID-restored-SEQ`, the same command reports that it is already restored.
- A backup's restore does not print where its archive ends, so it can lose later holds and revocations without a warning.
- `deletePartialCopies` also deletes the copy of a concurrent command, and a partial copy from 0.5.0 has no reservation.
- Expiry does not report a corrupt newest base or middle segment.
- A backward step of all clocks should make `restore --time` include later records.
