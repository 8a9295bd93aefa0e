# all-replicas-corrupt: a shard with a bad block on every replica never resumed

**Found by** two model testers, on real processes of 0.3.0. Each replica had one flipped bit, in three different documents. After `force-recover`, even
intact documents answered 503 again within seconds.

**Cause.** The only repair was a copy of the whole shard, which needs a whole source. A damaged replica discarded its state at the first chunk. The source
then met its own bad block and did the same.

**First attempt.** A damaged replica reads the source's whole snapshot before it discards anything, and stays in service after a forced recovery.
That kept the data, but needed an operator, a backup and a restore. An unapplied edit of a damaged document stopped the shard again.

**Fix.** A damaged replica that has no copy in progress after 3 s is repaired in place, by `ReplicaRepairs`.

- It locates its unreadable keys, rounds them to whole documents, and returns to service. Until it is whole, it is reported as unverified.
- If it cannot read the head of an edited document, it replaces that head by a marker that every reader reports as corruption, and stores the records
  beside it. Without the marker, a read error that passes would expose a stale document.
- It takes each document from a peer's snapshot, applies its own retained entries after that snapshot's position again, and writes the result atomically.
  Single keys cannot be merged, because replicas cut histories into chunks at different entries.
- Damage that outlasts two passes in which every peer could read it, such as a document over a quarter of the heap, is left to a copy again.
- A backup asks each replica for the bounds of its damage, omits only what none can read, lists that in `omitted.txt`, and exits with 1.

The marker [needs feature level 4](damaged-replica-below-level-4.md).

**Wrong guesses.** The first version skipped a document that had an entry after the peer's position, so a busy one was repaired only by chance. Three of 20,000 simulator seeds failed on that version, which had no fallback to a copy either.
A bad block usually damages two documents, because it starts with the head of the previous one.

**Tests.** `DamagedDocumentsTest`, `DamagedReplicasTest` and `BackupFaultTest.backupOmitsOnlyDocumentsThatNoneCanRead`.
On real processes, one shard had 26 documents of 200 kB, each with an edit just before all sequencers were killed:

| Damage | Runs | From the restart until each readable document had saved an edit | Result |
|---|---|---|---|
| Two other blocks on each replica | 2 | 7 and 12 s | 26 correct, `VERIFIED` |
| The same, with all stores salvaged at their start | 1 | 10 s | 26 correct, `VERIFIED` |
| Also one block on all three | 2 | 11 and 13 s | 24 correct, and backed up |

**Limits.** A shard with a document that no replica can read is [copied with gaps](damaged-shard-not-copied.md).

**Cost.** A copy into a damaged replica transfers a shard of more than one chunk twice. Each pass of a repair in place reads the local shard, at intervals that grow from 3 s to 5 minutes.
