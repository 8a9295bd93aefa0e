# A restore applied a lift and a deletion that a forced recovery had dropped

**Found** by a tester of the operator's tools, on 0.5.0 (operator-2-2). Two documents that were held at the archive's end came back without the hold, and as a tombstone.

**Cause.** The later changes of all recovery epochs were merged, and a recovery reuses the revisions of holds.

**Fix.** `LaterChangeScan` takes them from the newest base copy and the log of its epoch. A hold with a later time replaces a dropped change that precedes the restore's time. Until the shard's next base copy, which follows within seconds, a restore of the cluster needs `--allow-incomplete`.

**Test.** `ArchiveFaultTest.laterHoldReplacesALiftAndADeletionThatAForcedRecoveryHasDropped`.
