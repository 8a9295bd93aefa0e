# On slow links, two archivers replaced each other and the archive stopped

**Found** by a tester of the [new takeover rule](../archive-faults.md#the-active-role), before its release (check-archive-1). At 0.6 MB/s, both downloaded the same 8 MiB again and again.

**Cause.** A shard counted as reached only once its answer had arrived. The standby's probe is small, so it reached more, took over, and the other discarded its answer.

**Fix.** A shard also counts while its answer is late and bytes of it have arrived within 2 s. Counting every request in progress would delay the replacement of a cut-off archiver by the link's timeout of 15 s. An archiver on a slow link now keeps its role even if the standby's link is faster, as in 0.5.0.

**Test.** `ArchiveFaultTest.lateAnswerCausesATakeoverOnlyIfNoBytesArrive`.
