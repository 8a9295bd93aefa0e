# degraded-followers-block-drain: an owner's replica did not move while both followers were degraded

**Found by** the simulator, with seed 9310679 of `129516e5`. Evictions rotated among slow sequencers, and a drain did not end in 60 s. It was not run on real processes.

**Cause.** A move needed a majority of the next replicas to be eligible owners, which degraded nodes are not. Placement then blamed the healthy destination, and discarded its copy.

**Fix.** A degraded follower that is caught up counts toward that majority. A new replica and the next owner must still be eligible.

**Test.** `MembershipTest.replacesOwnerWhileBothFollowersAreDegraded`.
