# revocation-audit-stalls-typing: with 95,000 revocations, a coordinator's restart stalled typing for seconds

**Found by** a model tester, on real processes: 0.8 to 4.9 s, against 0.3 s with release 0.3.0. The stall was 1.3 s before `feb2ee32`, which doubled the reads. The machine was loaded.

**Cause.** After each new session, every sequencer decoded and merged the whole table twice on its event loop.

**Fix.** `ReportedRecords` compares versions and checksums of the encoded records. Only those that have changed are decoded and audited.

**Tests.** `ReportedRecordsTest` covers the comparison. `ZooKeeperMetadataStoreTest.newSessionNeitherResetsNorReportsUnchangedRevocations` restarts a real coordinator, and fails if every key is reset, as before the fix.
It counts the reports that caused the stall, and measures no time. In one run of the tester's script, the slowest keystroke took 104 ms. The script for lost revocations still passes.
