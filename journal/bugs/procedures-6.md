# procedures-6: a restore ignored the target's feature level

**Found by** a model tester, on real processes. A backup of level 3 was restored at level 2. After the cluster's return to 0.2.0, a resolved conflict was open,
and restricted wordings were readable.

**Cause.** The command compared no levels.

**Fix.** The backup's format version gives the level that it needs: 2 for format 1, 3 for format 2, and from level 4 a format for each level. A new manifest field
was not chosen: existing backups lack it, and 0.3.0 refuses unknown fields, although a cluster at level 3 may still return to that release.

**Test.** `StoredFormatTest.clusterAtEarlierLevelRefusesLaterBackup`.

**Cost.** A backup in format 2 needs level 3 even if its cluster was at level 2. A new cluster of 0.3.0 or later has that level.
