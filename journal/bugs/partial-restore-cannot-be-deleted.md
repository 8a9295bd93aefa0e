# An interrupted restore of a document left a copy that could not be deleted

**Found** by a tester of the archive, on 0.5.0 (archive-4). Its `DELETE` answered 503, and its text outlived the original's deletion.

**Cause.** The owner refused every request for a document that lacked its last part, and a repeat after an edit chose another ID.

**Fix.** A deletion is accepted once all parts so far are applied, and the next restore of that document deletes the partial copies of others. The first part repeats the head of a held or frozen document, so that `DELETE` respects both. An expiry by time was rejected: a command that was only paused would then complete a document without its first parts.

**Test.** `deletionErasesPartialRestoreAndRefusesItsLaterParts` and `requestForPartialRestoreKeepsCompleteDocument` in `RestorationTest`, and `BackupTest.restoreOfDocumentDeletesPartialCopyOfAnotherVersion`.
