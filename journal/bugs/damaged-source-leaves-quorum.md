# damaged-source-leaves-quorum: a shard stopped while its third replica caught up from two damaged ones

**Found by** the simulator, in one of 70,000 schedules, where the shard was unserved for over 20 s. That seed was not kept, so the cause comes from scripted schedules of the same description.

**Cause.** A replica that met a bad block while it read for a peer left service, to wait for a copy. But that peer is behind, so the shard may have no quorum without the source. The other source then did the same.
An unreadable batch of retained entries counted as such damage too, although no repair in place finds or ends it.

**Fix.** A source stays in service, and is repaired in place. Unreadable retained entries count as expired, so the peer copies the shard. Only a replica whose applied position is unreadable still waits for a copy.

The simulator's last check then met a damage marker before its repair, with seed 110300866 of `c21e74ec`. It now waits for that repair as for any other lag, and the seed passes.

**Test.** `DamagedSourcesTest`. Its four cases paused for 2.2 s or for the whole 40 s before, and for under 0.5 s now. The longer pauses include the harness's refusal to begin an epoch on a damaged store.
