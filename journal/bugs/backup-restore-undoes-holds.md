# A backup's restore undid later holds and revocations

**Found** in a review of the journal and the manual (JS4), which told operators to repeat them.

**Cause.** A backup cannot know them, although the archive of its cluster does.

**Fix.** A backup names its cluster's archives, and a restore adds their revocations and the holds that are in force. It warns if it cannot read one. It lifts no hold and applies no deletion, because the manual says that a backup keeps deleted documents, and users may rely on that. A backup of 0.5.0, or of a cluster without an archiver, has nothing to take them from.

**Test.** `ArchiveClusterTest.eachStateGetsItsOwnCopyAndABackupGetsLaterHoldsAndRevocations`.
