# reports-5: two backups into one directory both succeeded, and could not be restored

**Found by** a model tester, on real processes of 0.3.0.

**Cause.** Each command checked that the directory was empty, and wrote its first file only later.

**Fix.** A backup first creates the manifest's temporary file, exclusively, and then checks that nothing else is there.

Two more ways to a backup that cannot be trusted, both from reading, are closed too: the manifest has a checksum, and a backup fails at a document without a head, on which a restore would stop.

**Tests.** `BackupManifestTest`, and `BackupFaultTest.backupFailsAtDocumentWithoutHead`.
