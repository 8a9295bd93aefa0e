# restored-revocations-lose-quota: a restore moved every revocation into the operators' reserve

**Found by** a model tester, from reading. After a restore, admins of single documents had their whole quotas again, and could fill the table for operators.

**Cause.** The backup did not hold the requesters.

**Fix.** Backups of format 3 hold them. Format 2 stays as 0.3.0 reads it.

**Test.** `BackupFaultTest.restoredRevocationStaysInQuotaOfItsRequester`.
