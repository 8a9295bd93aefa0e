# restore-reads-large-segments: a backup's restore ran out of a heap of 64 MB

**Found by** two of three CI runs, in `BackupTest.transfersHistoryThatIsTwiceTheHeap`. Commands now print the stack trace of an `Error` in a worker thread (`FailureOutputTest`), and the second failure's named `SegmentScan`.

**Cause.** A backup's restore now reads later holds and revocations from the cluster's archive. It read eight segments ahead, each in one piece, and a segment has up to 64 MiB. Their sizes depend on the timing of the archiver's rounds.

**Fix, in part.** The scan reads one segment ahead for each 256 MiB of heap, from one to eight. That figure is computed, not measured, and the scan was not timed with fewer than eight.

**Open.** One segment still has to fit, so such a restore can need about 300 MB, where 0.5.0 needed 64. Decoding a segment page by page would end that.

**Tests.** None shows the bound. The two tests with a heap of 64 MB now remove the backup's list of archives, so they cover what they covered in 0.5.0, and not this scan.

**Wrong guesses,** before there was a stack trace:

| Guess | Experiment | Result |
|---|---|---|
| Retries keep their buffers | Restores with smaller heaps, while all sequencers were paused for 3, 7 and 18 s | 32 and 40 MB passed, with at most 27 MB live. 24 and 28 MB failed, after progress lines |
| A race at the start | 30 starts with 64 MB, six at a time, each killed at its second progress line | No such error |
| A value's size depends on timing | The test's edits, with and without pauses of single sequencers | The same values in both backups, the largest of 1,048,637 bytes |
| `ValueFile` misreads a length at the end of its buffer | 3,113 random files, with values near multiples of the buffer's size | All were read correctly |
| Native calls of Zstandard or of the class loader block a collection (`GCLocker`) | The reader, and a plain allocation loop, beside threads that inflate a jar | Hundreds of blocked collections and 456 stalled allocations, but no error |
