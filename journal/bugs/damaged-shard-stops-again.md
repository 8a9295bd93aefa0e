# damaged-shard-stops-again: a recovered shard stopped again, and its backup failed

A model tester found it with real processes. Each replica had a bad block, and a damaged document had an unapplied edit. Seconds after each `force-recover` the shard was unserved again.

**Cause,** by the tester's reading. `BackgroundApplier` asks for a copy directly, even on the last replica. It is the rest of [all-replicas-corrupt](all-replicas-corrupt.md).

**Fix and test.** The damage marker of that bug, from feature level 4, and `DamagedDocumentsTest`.
