# storage-4: After a sequencer returned to a snapshot, an acknowledged edit was lost and its number reused

**Found by** a model tester, on real processes of 0.3.0, whose documents named four windows. In the one that was run, a follower restarted from a snapshot, the third replica lacked the edit, and the owner died before the coordinators had its witness report.

**Cause.** Two quorums can share just one node. A snapshot of its machine rolls back the disk together with the crash marker that vouches for it, and a resumed process cannot be told from a paused one.
A resumed owner also *forks* its epoch: it writes other entries at positions that it has used, and logs were compared by position alone.

## Fix

1. **A commit is on every replica, or in the coordinators.** If one replica lacks it, the owner's included, `PartialCommits` first publishes its position and checksum. A read that one replica has not confirmed waits for such a write too.
2. **A takeover reads those commits** after its record is stored, and adopts no log that ends before one. If all replicas answer and agree, it needs no read.
3. **A write to the coordinators completes only after the watches have reported earlier ones.** So a commit is either published before a takeover's record, and is then read by it, or its owner has resigned first.
4. **Logs carry a checksum chain** (`LogPrefix`), which restarts with each epoch. Answers, fetches, copies and the store's applied position have it as an appended field, which 0.3.0 ignores. A takeover rejects a log that contradicts a known commit or all other replicas, and waits for the third replica if two disagree.
   A follower overwrites entries whose content differs, and an owner exits if a follower has an entry of its epoch that it lacks.

With one rolled-back replica, any two answers include one that has every commit of the first kind, and rule 2 covers the second kind. None of this needs the rollback to be noticed, or a connection to break.
So from feature level 4, when all owners follow rule 1, a replica whose disk matches its crash marker counts again at once.

## Failed attempts

- **Exposing the rollback.** The first fix published only witness reports, which a new link's handshake compares. That missed an owner that resumed, appended and crashed before it reached any node, because its write counter had passed the witnessed one.
  It also missed a peer that was suspended across the snapshot, whose connection needs no handshake. The reports remain, to make such a process exit.
- **Distrusting the crash marker.** That fix needed it, and a model tester showed the price: with one sequencer down, a crash of another stopped their shards. It now applies only below level 4.
- The first version of that compared a disk with its witnesses after a marker of any incarnation, so a node whose previous start had been interrupted exited once without need. One simulator seed of about 10,000 showed that.

**Rejected, not built.** Unverifying a replica at each new link: one connection reset would stop a shard until a dead node returns. A new epoch for each late follower: it reloads every document. Dropping a crashed owner's unapplied entries: they can be the last copy.

## Tests

`RollbackTest`, above all `resumedOwnerThatCrashesBeforeItReachesAnyNode…`, `resumedProcessAndSuspendedPeerDoNotReplaceCommit` and `suspendedOwnerNeitherCommitsNorReads…`; `VerificationTest.crashMarker…`; `LogTailTest`;
`ZooKeeperMetadataStoreTest.reportsEarlierWriteToWatch…`; and `RestartClusterTest` on real processes. Each rule was removed in turn, and a test failed. A resumed process was tested only in simulation.

## Cost

- A commit and a read wait for the slowest of three replicas. While one is down or 25 to 50 ms late, they wait for the coordinators, to which each affected owner writes up to 50 times a second instead of 10. The record grows by about 15 bytes per shard.
- Each replica computes a CRC-32C of each entry. A takeover reads the witness table.
- A shard neither commits nor answers a linearizable read while one replica and the coordinators are both unreachable. After 6 s of that, its owner gives up the lease, in case only it is cut off.

The last cost is unavoidable. Let A and B commit while no other machine hears of it. Then A dies, B resumes from before the commit, and C and the coordinators become reachable.
Every running machine has the state of a run in which A died before the commit. In that run B and C must take over, because A is then the only failed machine; so they do in both, and the commit is lost.

| Keystroke to another screen, in ms | Before: p50, p99, longest | With the first fix |
|---|---|---|
| Healthy | 3, 17, 34 | 4, 22, 42 |
| The 12 s after a sequencer and the leading coordinator are paused | 4, 1,273, 1,820 | 28, 1,965, 2,121 |
| Afterwards, with both still paused | 4, 19, 34 | 24, 52, 80 |

One run each, side by side on a shared machine of 32 cores at a load average of 50 to 85, with 48 typists in 24 documents. The coordinators' load in a large cluster that has lost a zone was not measured.
