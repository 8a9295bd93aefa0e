# storage-4: After a follower restarted from a snapshot, an acknowledged edit was lost and its number reused

**Found by** a model tester, on real processes of 0.3.0, whose documents named the window. The third replica lacked the edit, and the owner died before the coordinators had its witness report.

**Cause.** `DiskAge` took the crash marker in `/dev/shm` as proof that the disk was current. A snapshot of the machine rolls both back, so the follower and the lagging replica formed a verified quorum.

**Fix for a restarted process.** The marker can only show that a disk is old. The only proof of a current disk is the clean shutdown's record in the coordinators, which are other machines. A crash now counts like a power loss.
The first version compared a disk with its witnesses after a marker of any incarnation, so a node whose previous start had been interrupted exited once without need. One simulator seed of about 10,000 showed that.

**Fix for a resumed process.** It cannot be told from a paused one, so no rule for votes helps, and a third party must know of each commit.

- An entry commits once every follower has it. Otherwise `PartialCommits` waits until the coordinators have stored the witness report, and a quorum has then confirmed the epoch. Without that round, a rollback during the write could go unnoticed.
- A new link no longer opens when its read of the coordinators times out. It waits for that read, or for a reply from every node that shares a shard.

**Rejected, not built.** Unverifying a replica at each new link costs commits nothing, but one connection reset would then stop a shard until a dead node returns.

**Still open,** both for a resumed process only, and neither was attempted. An owner that appends, and is restarted before it reaches any node, keeps entries at positions that hold other, committed ones. Logs are compared by position, so that needs a hash chain in the journal and the protocol;
`RollbackTest` has it as an expected failure. And a connection that survives the rollback, because the peer's machine was suspended throughout, has no handshake.

**Tests.** In `RollbackTest`: `followerThatCrashesAfterUnnoticedRollbackDoesNotCount`, `resumedProcessIsExposedAlthoughItsWitnessDiesAtTheCommit` and `resumedOwnerSendsNothingWhileCoordinatorsAndItsWitnessAreDown`.
 `RestartClusterTest` no longer waits for the witness report before its kills.

**Cost.**

- If a sequencer crashes while another replica is down, each shard that is left without an owner waits for that replica, for an empty replacement or for `force-recover`.
- A shard commits nothing while one replica and the coordinators are both unreachable. After 6 s of that, its owner gives up the lease, in case only it is cut off.
- A commit waits for the slower follower instead of the faster one. While a replica is down, it waits for the coordinators, to which each affected owner writes up to 50 times a second instead of 10.

| Keystroke to another screen, in ms | Before: p50, p99, longest | After |
|---|---|---|
| Healthy | 3, 17, 34 | 4, 22, 42 |
| The 12 s after a sequencer and the leading coordinator are paused | 4, 1,273, 1,820 | 28, 1,965, 2,121 |
| Afterwards, with both still paused | 4, 19, 34 | 24, 52, 80 |

One run each, side by side on a shared machine of 32 cores at a load average of 50 to 85, with 48 typists in 24 documents. The coordinators' load in a large cluster that has lost a zone was not measured.
