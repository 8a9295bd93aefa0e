# storage-5: One damaged sector in one coordinator's log made the sequencers delete up to 18 of 18 replicas

**Found by** a model tester, on real processes of 0.3.0: 4 KiB of the older of two log files was overwritten, and every node restarted.

**Cause.** ZooKeeper takes a record without its end marker for the end of that file, and continues with the next. It logs the resulting digest mismatch and ignores it. The member reported the newest position, became the leader, and the others
copied a database that lacked replica moves. [operator-4](operator-4.md) explains the deletions.

**Fix.** `DatabaseCheck` replays the database before the member reports a position. The database counts as empty if zxids skip within an epoch, if the tree's digest is wrong at the first transaction of an epoch, or if the newest snapshot does not load.
The last case came from reading: ZooKeeper falls back to an older snapshot, but no log repeats a snapshot that came from a leader or from a forced recovery.

**Rejected, not built.** Consecutive zxids alone miss a lost tail before a change of the epoch. Failing at every digest mismatch would let one wrong digest from the leader, which all logs share, empty every member at once.

**Test.** `DamagedDatabaseTest`.

**Cost.** None: the check replaces the replay that read the position.
