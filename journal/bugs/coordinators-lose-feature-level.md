# coordinators-lose-feature-level: a forced recovery of the coordinators lowered the feature level

**Found by** a model tester, on real processes. The only surviving coordinator was from before `raise-level 4`. The cluster continued at level 3, and release 0.3.0 started on its stores.

**Cause.** Only the coordinators stored the level.

**Fix.** From level 4, each sequencer stores it too, and raises the coordinators' record if that is lower (`FeatureLevelStore`). The tester's script now ends at level 4.

**Test.** `FeatureLevelStoreTest`.

**Limit.** The cluster's key for resume tokens, which the same command creates, is not restored. Repeating `raise-level 4` creates it.
