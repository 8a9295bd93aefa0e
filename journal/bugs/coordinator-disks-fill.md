# coordinator-disks-fill: witness records filled the coordinators' disks while a sequencer was down

**Found by** a model tester, on real processes: up to 5.7 MiB/s with 8,192 shards. Two coordinators exited, and all editing stopped.

**Cause.** ZooKeeper logs each whole value, and started a snapshot only after 10,000 transactions or 2 GB. Old files were purged every 10 minutes.

**Fix.** A snapshot starts after 4 to 8 MiB of log, and purges all but three snapshots with their logs. Appends wait for a snapshot that is 8 MiB behind, so the bound holds at any rate.

**First attempt.** With only the size limit, every transaction started a new file. The limit counts padding, and that was 64 MiB although a property said 4: ZooKeeper had read the property before it was set. Both are now set through its static methods.
`PurgeTxnLog` is not used, because it prints to the standard output.

**Measured** with the tester's script and 4,096 shards, on volumes of 96 MiB: 21 to 32 MiB were used throughout 120 s, with a p99 of at most 72 ms.

**Cost.** With 8,192 shards and a sequencer down, each coordinator writes a snapshot of 2 MB about once a second.

**Test.** `ZooKeeperMetadataStoreTest.boundsDatabaseDirectoryWhileOneRecordIsRewritten` writes 150 MiB.
