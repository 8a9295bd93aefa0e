# On a slow S3 server, both archivers stayed active

**Found** by a reviewer of outside assumptions, on 0.5.0 (assumptions-6), with 600 ms per request and one stalled write. The reported lag grew without bound.

**Cause.** A round without idle time read the head directly after its own write of it, so it never saw the other.

**Fix.** A round [reads the head just before it writes it](../archive-faults.md#the-active-role), and a takeover begins with a write of the head.

**Test.** `ArchiveFaultTest.archiverWhoseWriteStallsYieldsBeforeItWritesTheHead`.
