# A second restore of a document to another time wrote nothing

**Found** by a tester of the archive, on 0.5.0 (archive-3). It exited with 0, and the copy lacked the comment that it should have recovered. After that copy's deletion, the version could not be restored at all.

**Cause.** A copy was identified by its `seq`, which comments and names do not change.

**Fix.** Each ID is reserved in the coordinators for a hash of all values. Another state, or one whose copy was deleted, gets the next suffix.

**Test.** `ArchiveClusterTest.eachStateGetsItsOwnCopyAndABackupGetsLaterHoldsAndRevocations`.
