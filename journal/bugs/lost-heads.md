# lost-heads: documents that 0.3.0 had stored as absent stayed absent after the upgrade

This is the damage that [storage-1](storage-1.md), which a model tester found, leaves on disk. Only the metadata value was overwritten, so the history,
snapshots, marks and pending checks are still there.

**Fix.** Whenever a head with `seq=0` is loaded, `LostMetadata` looks for a history and rebuilds the head from it. That needs no scan at startup and no
peer, works at every feature level, and also repairs backups of such stores.

The nonce cannot be rebuilt, so an owner with a rebuilt head serves another generation than an intact replica would. From level 4 it logs a `NonceReset`
when it opens the document, after which all replicas agree. Until then the generation can change at each failover. Editors keep their text, as after a restore.
`admin verify` compares such a document without its nonce and check counters, and a repeated restore skips it.

Backups omitted a tombstone with `seq=0`, which the same defect wrote. They now hold it.

**Not chosen:** reporting the replica as corrupt, so that it copies the shard. Each replica can have lost the head of another document, which would leave
none to copy from.

**Not repaired.**

- A document that a `PUT` has created again needs the backup. `admin verify` now reports its history if that continues after the head.
- If a document was frozen in the backup and a stored mark then overwrote its head, that replica has lost the freeze. `admin verify` shows the
  difference unless every replica has. This case is from reading, and was not run.

**Tests.** `StoredFormatTest.servesRestoredDocumentsWhoseHeadsWereLost` starts the disks of a cluster that 0.3.0 damaged: a restore, a freeze, a mark and a
deletion, then two disks replaced in turn. `RestorationTest.ownerWithLostHeadMakesItsGenerationThatOfIntactReplicas` covers the generation.

**Cost.** One more seek whenever the metadata of an unfinished upload is loaded. Not measured.
