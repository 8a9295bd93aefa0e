# storage-4: After a follower restarted from a snapshot, an acknowledged edit was lost and its number reused

**Found by** a model tester, on real processes of 0.3.0, whose documents named the window. The third replica lacked the edit, and the owner died before the coordinators had its witness report.

**Cause.** `DiskAge` took the crash marker in `/dev/shm` as proof that the disk was current. A snapshot of the machine rolls both back, so the follower and the lagging replica formed a verified quorum.

**Fix.** The marker can only show that a disk is old. The only proof of a current disk is the clean shutdown's record in the coordinators, which are other machines. A crash now counts like a power loss.

**Test.** `RollbackTest.restartFromSnapshotLosesNothingWithoutAnyWitness`. `RestartClusterTest` no longer waits for the witness report before its kills.

**Cost.** None for one failed machine. If a sequencer crashes while another replica is down, each shard that is left without an owner waits for that replica, for an empty replacement or for `force-recover`.
