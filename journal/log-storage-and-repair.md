# Log storage, copies and repair

**Problem.** A follower should only keep bytes per edit, restart time must not grow with history, and a damaged or
lagging replica must be replaced without weakening a quorum. The alternatives were rejected by reasoning, not built.

**Journal compaction.** A shard without a quorum keeps unapplied entries forever, and would pin the shared journal.
Rewriting all unapplied entries at each checkpoint would be about 15 MB at 100,000 appends/s. A checkpoint rewrites only
those that were already unapplied at the previous one, normally none, and the journal is cut at the previous checkpoint.
Entries are applied only after their own fsync; otherwise a power loss could leave a divergent tail behind a newer store.

**Catch-up is pulled, and has no epoch.** Committed entries are the same under every owner, so one mechanism serves a
lagging follower, a learner, a claimant that is behind and the takeover's fetch.

**A copy does not make a replica unverified.** Treating it as an empty disk would turn the owner's loss during a long
copy into a forced recovery. The replica records the highest position that it discarded, and its answer counts only for a
takeover that adopts at least that much. A damaged replica keeps its data until the first chunk of a replacement arrives.

**The disk stores two incarnations.** The marks must be fsynced before the coordinator records the new incarnation, so an
interrupted start leaves a number on one disk that a start on another disk can obtain. Only the number written after the
compare-and-set can prove a disk current; the one written before keeps an interrupted start from looking like an old disk.

**What failed.** In 2 of 1,500 random schedules a follower of an idle shard found damage and was never repaired: the
owner learned of damage only when an append was refused. The follower now asks for a probe.

**One lost disk destroyed a shard.** The whole-cluster simulator found it in 1 of 25,000 schedules. A former owner restarted with every committed entry, but with an
older commit index and a divergent last entry, so it asked for entries that the new owner no longer retained, and discarded its state for a copy. The third replica was
copying too, and then the owner's disk was erased. A replica now abandons a copy at the first chunk if it already has the snapshot's position, which also tells it that this
position is committed. Every committed entry is on two replicas, so only one that really lacks entries gives up its state. Sending the applied position with `NotRetained`
would save that one chunk, but needs a new field and misses a copy that waited in the queue.

## Do the tests catch a missing rule?

Each rule was removed in turn.

| Rule removed | A test that fails |
|---|---|
| The fetched log ends at the reported position | `takeoverDoesNotProceedWithoutReportedLog` |
| Marks are fsynced before the incarnation is raised | `marksReplicasBeforeRaisingIncarnation` |
| A restart marks replicas unverified | `oldDiskDoesNotVote` |
| A replica without state is unverified | `emptyDiskDoesNotVote` |
| Unverified acknowledgements do not count | `acknowledgementsOfUnverifiedReplicaDoNotCount` |
| The coordinator's epoch is promised at startup | `oldDiskDoesNotAcceptOwnerThatItHadFenced` |
| The verification target includes uncommitted entries | `replicaIsVerifiedOnlyOnceItHoldsUncommittedEntriesToo` |
| Only evidence of the latest incarnation counts | `ignoresCrashMarkerOfEarlierIncarnation` |
| Only an owner that committed under the joint quorum finalizes | `abortsMoveWhoseEpochStartIsNotOnJointQuorum` |

Three of these survived my first tests. In two, all 100 small entries travelled in one frame, so no intermediate state
existed; the entries are now 20 kB. In the third the removal went unnoticed until the test fixed which replica becomes the
new owner; probably the restored replica's own pre-vote had told the old owner about the newer epoch.

After the last fix, 6,000 schedules of `RandomFaultTest` (40 faults each, 3 to 5 nodes) showed no lost or changed entry, and all recovered.

## Suspected losses that did not show

A model ran each once on real processes, with eight typists.

| Case | Result |
|---|---|
| A cloned data directory starts under another ID | It exits |
| It starts under the same ID, beside only a lagging replica | It counts as an old disk, and nothing is saved until the third replica returns. The paused original exits as it resumes. None of 2,072 edits is lost |
| One journal is damaged, `admin verify` runs, and all sequencers are killed | `verify` reads no journal, and passes. The start detects the damage and catches up. None of 669 edits is lost |
