# damaged-replica-below-level-4: a downgrade made a damaged replica look intact

**Found by** a model, from reading, and shown on real processes. A cluster of 0.3.0 had one upgraded sequencer, which salvaged its store while its peers were down.

- After its return to 0.3.0, it was ready and counted toward the quorum, but lacked one document and the history of another.
- If it stayed upgraded, it was still not ready a minute after its peers had started, which blocks the upgrade.

**Cause.** The [repair in place](all-replicas-corrupt.md) and the salvage had no feature level. The repair durably clears the replica's need for a copy, and 0.3.0 ignores lost ranges.
Peers of 0.3.0 refuse the repair's requests, so it neither finished nor fell back to a copy.

**Fix.** Below level 4, a replica stores no damage marker, and falls back to a copy if its peers refuse two passes of its repair. A salvage precedes the node's knowledge of the level, so a store with lost ranges keeps a `DAMAGED` file that only this release ignores.
Release 0.3.0 sets such a store aside and copies its replicas, as it would have without the salvage.

**Tests.** `DamagedReplicasTest.unansweredRepairFallsBackToCopyAtFeatureLevelThree`, `shardWithBadBlockOnEachReplicaStaysServedAtFeatureLevelThree` and `StoreSalvageTest.hasDamageMarkerUntilLostKeysAreDurablyReplaced`. Both real runs now end with `VERIFIED`.

Servers no longer run below level 4, so this fix and its tests are gone; a store with that `DAMAGED` file still opens.

**First attempt.** The whole repair needed level 4. A model tester showed that three damaged replicas then stayed unserved at level 3, and that `force-recover` kept only one of them. Its script now ends with every document correct.
