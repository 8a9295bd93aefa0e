# A commit without one site in one round trip

## Problem

On real machines the mean commit took [118 ms on two sites and 48 on three](three-site-peak.md). The guess was that delegates are chosen by a hash, and that a commit waits for the slowest.

That was half right. They were chosen by site, one in each, and by a hash within it. `LostSiteTest` (nine simulated sequencers, sites 15 ms apart) shows two separate costs: the second round trip, and a slow delegate that is never replaced.
No run on real machines has timed the steps, so their shares of those 70 ms are unknown.

| Mean of 200, ms | Three sites | Two, before | After | Change |
|---|---|---|---|---|
| A commit | 16.3 | 32.2 | 17.4 | The relay |
| A read's confirmation | 15.8 | 31.2 | 15.7 | Parallel rounds |
| A commit, while the delegate beside the owner or the follower sends 40 ms late | | 57.2, 72.3 | 17.4 after 9 s | Replacement |

## Changes

- **The relay.** Once the owner has synced an entry, it sends the position to the in-sync follower. Once that has synced it too, it passes the position to the delegate in its site, which answers the owner.
  A position therefore still reaches a delegate only after the in-sync set has its entry. [The earlier objection](delegates.md#candidates), that it would precede the owner's sync, assumed that it travels with the append.
- **The owner still asks each delegate itself,** after the acknowledgement. A lost relay then costs the old latency, and needs no retry or state in the follower. The price is three more frames per batch.
- **Parallel rounds.** A read's confirmation stores no position, so the delegates are asked together with the follower. My first version then counted their answers without the in-sync follower's, if the returned replica completed a quorum. `DelegationTest.readNeedsInSyncFollowerWhileDelegationIsOpen` covers that.
- **Replacement.** A delegate is slow if its heartbeats' queueing delay, averaged over 5 s, exceeds 5 ms plus twice that of another candidate in its zone. A delegation is replaced at most every 10 s.
  Heartbeats do not include a sync, so a slow disk is left to the eviction. With two sequencers in a site there is no other candidate, and a slow in-sync follower has no substitute at all.

Not built: racing two delegates per site, because a takeover would then need both.

## On real processes

`lattice bench lost-site --scale 0.01` with 40 typists in the room, 1,000 stored documents and an outage of 35 s: six sequencers, TLS, clients at 80 ms, JDK 25, all on five cores of a busy virtual machine.
The builds alternated, with seeds 7002 to 7004. The later one, `1f4634cd`, also has [the paced return](returning-node.md) and unrelated changes to resumes. Times are the room's, in ms.

| Build | Median second's p50 on three sites | On two | p99 on three | On two | Largest rise of a class's p99 | Packets between sites per keystroke, on two |
|---|---|---|---|---|---|---|
| Before | 115, 112, 117 | 128, 129, 124 | 124, 137, 138 | 144, 145, 140 | 17.5, 8.9, 5.2% | 5.9, 6.1, 5.9 |
| After | 115, 115, 115 | 117, 114, 118 | 134, 130, 129 | 142, 133, 139 | 5.7, 2.5, 8.0% | 6.4, 7.3, 6.6 |

The median shows the gain; the p99 is mostly the machine's. The first and third later runs reported themselves invalid, for relay lag.
Two more runs missed the 20%. One at `--scale 0.002` with only this change had rises of 21 to 28%. One beside a CPU sampler had 286%, and was invalid: its generator lagged by up to 47 ms in the same seconds.

## Checks

The model has the relay as `relayPosition`. `delegation` holds in 2.9 million states, `any-delegation` in 8.9, `two-delegations` in 5.4, `long-delegation` in 5.3 and `long-delegating-owner` in 2.8, and the nine instances without a rule of delegation still fail.
The model has no reads, so the parallel rounds rest on the tests and the simulator.

With the relay, 33,000 new simulator seeds passed, on five successive builds: 3,000 each from 141,000,000 and 142,000,000, 10,000 each from 143,000,000 and 144,000,000, and 7,000 from 145,000,000 on `2796908a`.
So did 3,000 seeds of both schedules of `RandomRollbackTest`.
