# missing-document-inspection: `admin document` did not say that a document is missing

**Found by** a model tester, whose check is in [promise-check](../promise-check.md). A mistyped ID showed an owner and no clients, like an idle document.

**Cause.** The command asked only the coordinators and the gateways.

**Fix.** It also asks the owner, and ends with whether the document exists, was deleted or is unknown because the owner does not answer.

**Test.** `BackupFaultTest.restoreWritesOtherDocumentsAndFailsForIdThatWasTaken`.
