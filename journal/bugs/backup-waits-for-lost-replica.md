# backup-waits-for-lost-replica: no backup completed with an unreadable document and a lost sequencer

**Found by** a model tester, on real processes. The command ended with "Giving up on shard=0" and wrote no manifest, although the shard was served.

**Cause.** `ShardReader` omitted a section only after every recorded replica had reported damage in it, and always asked the first one that had not. A lost replica thus also hid a later one that could read the section.

**Fix.** For a section that the owner cannot read, the backup takes any other replica that can open a current snapshot. If none can for a whole `--retry-timeout`, it continues without them,
and `omitted.txt` names them, because they may hold the documents. The command still exits with 1. `force-recover` was right to refuse: the shard had a quorum.

**Test.** `BackupFaultTest.backupWithLostReplicaHasEveryReadableDocument`.

**Cost.** One retry timeout for each such shard.
