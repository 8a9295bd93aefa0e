# procedures-4: a restore succeeded, but a contract answered 410

**Found by** a model tester, on real processes of 0.3.0. A caller created a contract's ID during the restore. The operator deleted that document and
repeated the command, which skipped the contract and exited with 0.

**Cause.** The owner took every tombstone for that of the backup's document.

**Fix.** A tombstone keeps its document's nonce, and the owner compares it as it does for a live document. With another nonce the command restores the other
documents, names this one and fails. Overwriting the tombstone would break the promise that a deleted ID stays deleted.

**Test.** `RestorationTest.refusesTombstoneOfAnotherDocument`; `keepsDeletionOfRestoredDocument` holds the other case.
