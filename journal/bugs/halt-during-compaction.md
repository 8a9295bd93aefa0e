# halt-during-compaction: a sequencer that stopped during a compaction never exited

**Found by** a model tester of [the manifest's copy](damaged-manifest-discards-store.md), which introduced it (check-answers-5). No release had it.

**Cause.** The copy was extended by a RocksDB listener, written in Java. `Runtime.halt` calls libc's `exit` at the JVM's final safepoint. RocksDB's exit handler joins its compaction thread, and that thread blocked in `AttachCurrentThread` to call the listener. The process kept its ports and its directory's lock until SIGKILL.

**Fix.** The store registers no Java callback. The copy is extended by the threads that sync and that request compactions.

**Not chosen.** Closing the store before the halt does not cover a halt after a fatal error. Deferring RocksDB's file deletions until the copy is extended would hold disk space exactly when a full disk needs it.

**Test.** `StoreExitTest`.
