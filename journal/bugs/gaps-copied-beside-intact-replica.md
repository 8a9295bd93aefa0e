# gaps-copied-beside-intact-replica: one damaged disk stopped a shard, or left a document unreadable for good

**Found by** the simulator, in seeds 131202869 (no progress for 20 s) and 131410494 (no repair in 60 s) of `8caffda7`. It was not run on real processes.

**Cause.** In both, one replica had bad blocks, and a second had emptied itself for a copy. It took the first one's gaps, because [it could reach every member](gaps-outrun-intact-replica.md).
But the intact third was cut off from the owner. The two served without it until its entries had expired, which takes 1 s in those schedules and 10 minutes by default.
It could then neither catch up nor repair a document that had changed. The receiver's links were the wrong evidence.

In the first seed, a restarted replica also had every committed entry, followed by some that a takeover had replaced. It had forgotten its commit index, so the owner took it for outdated and ordered a copy, which a damaged owner refuses. That left no quorum.

**Fix.**

- The source decides. It offers gaps only if each third replica has shown a gap in the source's last repair pass, or has answered a probe without the applied entries. Otherwise that replica can repair the source, and the copy follows. A receiver that is no replica does not wait for an unreachable one.
- A probe also compares the replica's checksum at the owner's applied position, and continues from there.

**Tests.** `CopyGapsTest.memberCopiesNoGapWhileIntactMemberIsCutOffFromOwner` and `restartedReplicaWithReplacedSuffixNeedsNoCopyFromDamagedOwner`, which fail without the fix. Both seeds pass with only this change.

**Level 4.** The first fix removed the receiver's check, although a source of 0.4.0 has none, which a model reader noticed. Below level 5 the receiver now checks too (`memberReliesOnSourceToWithholdGapsOnlyFromLevel5`). That test has no node of 0.4.0.

**Not chosen.** Retaining entries while a replica is damaged: the damage can be found after they have expired. Copying from the intact replica: if that is outdated, the receiver is no longer empty, and never accepts the gaps that it then needs.

**Limit.** A reply has only the checksums of the replica's last epoch. If its replaced entries are of a later epoch than the owner's applied position, it still counts as outdated (expected failure `CopyGapsTest.restartedReplicaWithReplacedEpochNeedsNoCopyFromDamagedOwner`).
