# A coordinator that can send but not receive

## Problem

When the leading coordinator's site could send but not receive, [edits waited up to 20 s](promise-check.md). ZooKeeper's election log showed where the time went, in a cut that delayed an edit by 7.9 s:

| Seconds after the cut | Event |
|---|---|
| 1.4 | The leader's reads time out, and it closes its followers' sockets. They start an election |
| 1.6 | The leader ends its term and announces its own log, which is the longest: it has proposals that nobody could acknowledge |
| 2.0 | Both followers have elected it. It has received none of their votes, so it does not lead |
| 6.0 | Their reads time out, after `INIT_LIMIT_TICKS` |
| 6.7 | They have a quorum. The former leader's repeated votes prolonged this election from 0.2 to 0.6 s |
| 6.8 to 7.1 | The sequencers have sessions |
| 7.9 | The last edit arrives, after the takeovers and the clients' retries |

It happens if the former leader's vote arrives during the 200 ms in which the others confirm their result, and ranks higher. It can also split them: one followed the former leader while the other led alone, their 4 s timeouts
were then out of phase twice more, and there was no quorum until the cut ended (15.3 s).

## Options

| Option | Assessment |
|---|---|
| A shorter `INIT_LIMIT_TICKS` | It also limits the copy of a database, and the wrong member still wins. Not built |
| Every former leader abstains for 2 s | Delays an election that needs it, and misses a follower in the same site. Not built |
| A request to each member before an election | Adds a round trip, or a TLS handshake, to every failover. Not built |
| Abstain while no majority has answered `MemberMonitor` within 1 s (chosen) | The monitor already asks each member 8 times a second, so a connected member waits for nothing |

The abstention ends after 5 s, because a member with an old list cannot ask a replacement at a new address, and may be needed for its quorum. By then the others have a leader, and they ignore the vote.

## Measurements

The longest time from an edit to another client, in seconds, for each cut of 13 s. Three sites 15 ms apart, with all 14 processes and the clients on 4 cores of a machine with a load average of 40 to 100. Old and new ran alternately.

| Run | Before (d5e15733) | After |
|---|---|---|
| 1 | 2.3, 8.2, 2.2, 7.9, 2.5 | 2.2, 2.3, 2.3, 2.0, 1.9, 2.0 |
| 2, overloaded between the cuts too (p99 of 267 and 1,330 ms) | 7.9, 9.2, 8.6, 15.3 | 2.5, **10.3**, 4.8, 2.0 |
| 3 | 9.6, 2.2, 8.8, 2.1 | 2.5, 2.2, 2.0, 1.9, 1.9, 1.9 |

In the cut of 10.3 s, the coordinators had a quorum after 1.8 s. Requests to them then timed out once, and the only gateway outside the cut site was evicted as slow for 4.8 s. This change does not address that.

With the change, an outbound cut of the same site took 2.6 and 2.0 s, and a cut of both directions 3.2 and 2.2 s. The relay holds bytes and drops no packets, and TLS was off.

`ElectionAbstentionTest` runs the election on real servers, and `MemberMonitorTest` checks who counts as unreachable.
