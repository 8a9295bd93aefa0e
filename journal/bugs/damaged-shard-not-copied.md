# damaged-shard-not-copied: a lost replica was not rebuilt while one document was unreadable on the others

**Found by** a model, while it fixed [all-replicas-corrupt](all-replicas-corrupt.md). The shard stayed at two replicas until a restore.

**Cause.** A source with known damage refused every copy, because the receiver would have taken the missing documents for absent ones.

**Fix.** From feature level 4, such a source sends what it can read and the bounds of each gap. The receiver stores a gap as a lost range, like those of a salvage, in the same write as its page.
Reads in it report corruption, also after a restart, and the repair in place fills it if a peer ever can. Release 0.3.0 ignores lost ranges, hence the level.

No readable value is given up for such a copy:

- Only a replica whose log and store are both empty accepts gaps. An empty log alone is not enough: a replica that has lost its applied position has one too.
- A replica that has moved away is deleted only once all its successors report no damage. A quorum is not enough, because a restarted node does not know of its bad block until it reads it.

**Tests.** `CopyGapsTest`, `DamagedReplicasTest.emptyReplicaCopiesShardWhoseOtherReplicasStayDamaged` and `RocksDbStoreTest.lostRangeSurvivesRestartUntilDeletionCoversIt`.

On real processes, one shard had 25 documents, two of them unreadable on every replica and in the retained log, and one typist (one run each):

| Action | Result |
|---|---|
| Each sequencer emptied in turn, then all killed and restarted | Three copies; 23 documents backed up, and the other two answer 500; longest edit during the copies 205 ms |
| `remove-node` with a fourth sequencer | The same documents, and no replica deleted |

**Readiness.** The shard's sequencers were not ready until a restore, which blocked rolling restarts. A replica now counts as ready once a pass of its repair has stored all that every peer can read. `admin status` still reports the shard.
`DamagedDocumentsTest.sequencersAreReadyAlthoughNoneCanReadOneDocument` shows it. On real processes, each of the three was ready about 7 to 10 s after its restart.

A replica that is behind the retained log needs a copy too, but may hold the last readable version of the document. It [repairs its peers](outdated-replica-is-no-source.md) if that version is current, and otherwise waits for an operator.

**Cost.** Any replica that has moved away keeps its disk space while one successor is down.
