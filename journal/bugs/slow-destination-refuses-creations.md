# A slow archive destination made creations fail

**Found** by a tester of [the credit for imports](../archive-faults.md#imports), before its release (check-archive-3). With 1.6 s per S3 request, every attempt to create a document of 12 MB got 503.

**Cause.** A creation could wait 8 s for credit, but the import queue refuses it after 5 s.

**Fix.** After 4 s without credit, creations get another 1 MiB. A progress timeout of 4 s was rejected, because an import would then be unlimited for the rest of each slow round. The cost is up to 256 KiB/s per sequencer beyond the archiver's rate, only in rounds of over 4 s. If more than 1 MiB of requests wait at once, some can still get 503, as in any import that exceeds the node's rate.

**Test.** `ImportCreditsTest.slowArchiverLimitsTheRateOfCreationsButCausesNoTimeout`.
