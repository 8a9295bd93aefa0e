# Leases, handover and membership changes

**Problem.** Fail over in 1 s after a kill and 3 s after a pause, but never without a fault. These are the places where
the mechanism differs from the starting design. The alternatives were rejected by reasoning, not built.

- **Timeouts use a clock that stops with the event loop** (`LeaseClock`). With the plain clock, two followers that wake
  from a common pause depose an owner that wakes 0.7 s later; `pausedNodesDoNotBlameEachOther` fails that way.
- **A handover does not drain.** The design stopped appends, waited for the successor, then wrote the record. That
  puts the coordinators' latency, or their outage, into the pause. The owner now writes the record first and serves
  until it applies. Entries in flight have an unknown outcome, which clients handle after any owner change anyway.
- **A failover aborts a membership change.** Every entry of a joint epoch is on a majority of the old replicas, so a
  claim needs only their quorum, and dead learners cannot block it.
- **The lease set has no version.** Links are ordered and reach one incarnation, so sending it on change is enough.
- **A node is ineligible after a journal write of 0.75 s, and hands over after 1.5 s.** The gap keeps shards in place
  when all disks stall together, as on one machine. An idle node writes an empty record every 0.75 s to notice a stall.

Longest time without a commit on any of 256 shards, in the simulator (links 0.05 to 0.5 ms, coordinator up to 5 ms each
way, 10 ms resolution, one seed). It excludes ZooKeeper's real throughput and loading documents.

| Fault of the owner | none | killed | paused | cut off | hears nothing | disk stalls | SIGTERM |
|---|---|---|---|---|---|---|---|
| Pause, ms | 20 | 40 | 1,630 | 1,630 | 1,810 | 50 | 30 |

**What failed.**

- During a graceful stop, 16 of 86 shards changed owner again: the successor handed them back, because the preferred
  owner looked eligible until its next heartbeat reply. An owner now keeps a shard for one lease timeout before a
  planned handover.
- One random schedule in 300 never recovered. The claimant passed its pre-vote with one replica, but the fence found a
  higher log on the other, whose older entries had expired. It timed out and, as preferred owner, won every later claim.
  The fetch started from the commit index although the claimant had the entries, so it now starts from the last
  position; and a claimant that would need a copy hands the shard to the source.

## The values in 0.5.0

- **Lease.** Replicas grant it, and the owner's heartbeat renews it, every 100 ms. A sequencer of another cell that shares no shard gets one every 500 ms. A claimant needs a pre-vote from a quorum before it raises the epoch. Shards without an edit for a minute are claimed last, 128 per 100 ms.
- **Witnessed commits.** An entry commits once every replica has it, or a quorum has it and a witness has stored its position. A read is confirmed likewise.
  The owner waits for a late replica that is not degraded for 25 ms, plus twice the round trip by which it is further than the quorum, and at most twice that. It then publishes to the coordinators, at most every 20 ms.
- **Delegates.** From feature level 5, a replica that is unreachable, unverified or late ten times in a row costs one such write, for all shards of an owner. It names up to two other sequencers, which fsync the positions instead, one round trip after the entries.
  They are chosen so that no zone holds both an in-sync replica and all delegates. Without such sequencers, as in a cluster of three, or while they are 150 ms late, the coordinators remain the witness.
