# interrupted-restore: `verify` and `backup` accepted a cluster whose restore was interrupted

**Found by** a model tester, from reading 0.3.0. Only a document that was half written revealed an interruption. A scheduled backup could therefore hold a part of the
documents, and look complete.

**Fix.** The coordinators' restore record says whether a run has reached the end of the backup. Until then `verify` reports a problem, and `backup` refuses.

**Tests.** `BackupFaultTest.restoreWritesOtherDocumentsAndFailsForIdThatWasTaken`, and the interrupted restore in `BackupTest`.

`admin status` still said `HEALTHY` after a killed restore, as a run on real processes showed. It now reports the same problem, which `BackupTest` checks.
