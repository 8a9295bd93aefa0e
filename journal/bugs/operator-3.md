# operator-3: one flipped byte stopped `admin verify` and every backup

**Found by** a model tester, on real processes of 0.3.0. Both commands aborted, and the replica was never repaired.

**Cause.** Admin reads did not report corruption to the log, and the commands treated the error as fatal. A follower's reads of standby documents did not report it either.

**Fix.** Both readers report it. A backup takes the following documents from another replica, so it also succeeds if each replica has a bad block in another document. `verify` lists the shard, the sequencer and the last document that it had
received, and compares the remaining replicas. A block can hold several documents, so it cannot name one.

**Tests.** `BackupFaultTest.backupAndVerificationSurviveBadBlock`, `AdminReadTest` and `StandbyTest.reportsBadBlockToLog`.

**Cost.** The command reads the shard again from its start.
