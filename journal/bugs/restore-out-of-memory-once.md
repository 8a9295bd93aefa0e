# A restore with a heap of 64 MB ran out of memory once, and the cause is unknown

**Found by** a full CI run of `d02af184` on a heavily loaded machine.

**How it showed.** In `BackupTest.transfersHistoryThatIsTwiceTheHeap`, the whole output of `admin restore` was `lattice: java.lang.OutOfMemoryError: Java heap space`. Only `ShardTaskRunner` words it so. That class prints a progress line every 2 s and there was none, so a shard's task failed within about 2 s of its start. That suggests one huge allocation or a premature error, and not a leak.

**Cause.** Not found, and not reproduced. All runs were on three overloaded cores, with JDK 17.0.15 and the serial collector.

| Guess | Experiment | Result |
|---|---|---|
| Retries keep their buffers | Restores with smaller heaps, while all sequencers were paused for 3, 7 and 18 s | 32 and 40 MB passed, with at most 27 MB live. 24 and 28 MB failed, after progress lines |
| A race at the start | 30 starts with 64 MB, six at a time, each killed at its second progress line | No such error |
| A value's size depends on timing | The test's edits, with and without pauses of single sequencers | The same values in both backups, the largest of 1,048,637 bytes |
| `ValueFile` misreads a length at the end of its buffer | 3,113 random files, with values near multiples of the buffer's size | All were read correctly |
| Native calls of Zstandard or of the class loader block a collection (`GCLocker`) | The reader, and a plain allocation loop, beside threads that inflate a jar | Hundreds of blocked collections and 456 stalled allocations, but no error |

**Change.** It does not fix the failure. The command had dropped the stack trace of an `Error` in a worker thread, which would have shown the allocation. It now prints it.

**Test.** `FailureOutputTest`, for the stack trace. No test shows the failure itself.

**Margin of the similar test.** The workload of `restoresTwiceTheHeapIntoManyMoreShards` passed once with half of its heap, 32 MB, and had at most 22 MB live.
