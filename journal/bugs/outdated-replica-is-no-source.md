# outdated-replica-is-no-source: a document stayed unreadable although a replaced or outdated replica had it

**Found by** a model tester, on real processes. Two replicas had bad blocks in the same documents, and the intact third returned after its replacement. 12 of 120 documents answered 500, and the backup omitted them.

**Cause.** A repair asked only members. It also needed the entries since its source's position, which are retained for 10 minutes.

**Fix.** From its second pass on, a repair also asks every reachable node, since a replaced replica is kept while a successor is damaged.
From feature level 4, each replica stores the index of the last entry that changed each document (`ChangeIndex`). Without the entries, a repair takes only the documents that this index shows as unchanged since the source's position.
The index also has the end of each epoch, so a source with entries that a forced recovery dropped is refused. A salvage keeps the index only if all of it is readable.

**Tests.** `CopyGapsTest.replicaBehindRetainedEntries…`, `ChangeIndexTest` and `StoreSalvageTest.keepsChangeIndexOnlyIfItIsComplete`.

On real processes, with 120 documents of which 12 were damaged (one run each):

| The intact replica | Result |
|---|---|
| Was replaced, and returned after 60 s | 120 correct; 108 before the fix |
| Was replaced, and returned after 12 minutes | 120 correct |
| Stayed a member, and returned after 11 minutes, in which 4 of the 12 were edited | 116 correct; exactly those 4 answer 500 |

**Cost.** One more write per edited document and apply, which is in the background. With 500 typists in distinct documents, the apply threads took 706 instead of 618 ms of CPU in 40 s. The sequencers' total was 29.5 s in both runs.

**Not chosen.** Retaining the entries while a replica is absent: that delays the removal of deleted text, and ends at the byte limit anyway.

**Limit.** A document that has changed since, by entries that have expired, has no current copy anywhere. Serving the earlier version would reuse numbers, and a copy of the shard would erase it.
The outdated member therefore keeps its data and does not catch up (`CopyGapsTest.outdatedReplicaCatchesUpAlthoughUnreadableKeyHasChanged`). The same holds if no damaged replica has an index that reaches back far enough: it starts at level 4, and again after a copy.

**Two attempts to let it catch up failed** (JL4), both in `CopyGapsTest`:

| Attempt | Result |
|---|---|
| An intact, outdated replica accepts a copy with gaps | It catches up, but copies before the others have repaired from it. That erased the only readable value of unchanged keys too, and three tests failed |
| The same, once the source's repair has finished a complete pass | It still does not catch up, and two moves away from a stopped replica never end |

Either erases the last readable version of the changed document. A fix has to keep that version outside the replica's state, where deletions still reach it, which needs a new stored format. That was not built.
