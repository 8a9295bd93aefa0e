# record-versions-reused: a lost coordinator write during a move lost acknowledged edits

**Found by** a model's design review, on the simulated coordinator. Lost writes also lose their versions. A move's final record was lost, its abort reused that version, and a paused node that knew the lost record claimed the shard with the version alone. Running sequencers also ignored `force-recover`, because their watches dropped versions that they had seen.

**Fix.** `compareAndSet` takes the expected value, for every table. ZooKeeper's session reads the record, compares it, and writes at the version that it read. It remembers its own writes, so a witnessed commit needs no read.
ZooKeeper's client reconnects by itself and sends queued writes, so its host provider now refuses a second connection. Watches order reports by session, and by version only within one.
`RecordRestorer` writes back the records that one node can vouch for: the feature level, its registration and the resume key, whose version the gateways compare.

**That was not enough.**

| Hole | Found by | Fix |
|---|---|---|
| A restarted owner learned its lost record from a peer, and served that epoch a second time | 256 of the first 400 random schedules with rollbacks | No takeover of an epoch that the node has already promised to itself |
| Failed claims raise the epoch without a promise. After their loss, the shard moved under lower epochs, and the last claimant then served its old log: `epoch=9 began with 11 entries, but epoch=3 committed 23` | Reading, then a script; 400 random schedules missed it | A takeover reads its record again after the fences, unless it directly follows a served epoch with the same replicas. So an ordinary failover or handover has no added round trip |
| A node without a log could remember an epoch above that of the forced recovery | Reading | A forced recovery skips 1,024 epochs |
| `force-recover` refused a shard whose sequencers all ran | Writing the simulator's operator | `--lost-writes` |

**Not chosen.** Refusing fences below the known epoch closes the second hole only until the voter restarts, and not for the abort of a move, which needs no votes. Writing a remembered shard record back could replace an abort that has served since.

**Tests.** `VersionReuseTest`, `ResumeKeyWatcherTest`, and `CoordinatorRollbackSchedule` in the simulator. `ZooKeeperMetadataStoreTest.refusesWriteAndReportsRecordsAfterVersionIsReused` and `ForcedRecoveryTest.runningSequencersServeAgainAfterCoordinatorHasLostFailovers` return a real ZooKeeper to an earlier directory. No real machine was resumed.
