# Commits on noisy hosts

## Problem

At the three-site peak on real machines, a commit took 100 to 360 ms on average, against a round trip of 15. Healthy replicas caused 21 delegations and 34 publications a second, and there were 13 takeovers a second but 1.3 handovers.

| Suspect | What the run's data showed |
|---|---|
| Planned moves that end as takeovers | None. The takeovers were the claims of evicted sequencers, and the plan changes only accepted them |
| The scrub, at 3.3 MB/s | 0.4% of a sequencer's CPU. Applying took 3%, and the journal 0.6% |
| Waiting for a core | The event loop waited as long as it ran, and the journal thread five times as long. On average 1.2 to 4 read threads were waiting too, and conflict checks were 63% of their work |
| The slower follower | Each sequencer stopped for 113 ms every 3 s to collect garbage, and a commit meets the pauses of all three |

Neither change below was run on those machines by itself. In a second run, a node's commits took 230 ms while both of its followers were saturated, which no commit rule helps.

## The wait for the slower follower

`NoisyHostTest` gives simulated sequencers those stalls. Times are from the append to the commit, in ms.

| Rule | Mean | p99 | Publications/s | Delegations in 10 minutes |
|---|---|---|---|---|
| Ask a witness after 25 ms plus two round trips (three seeds) | 33 | 114 to 118 | 1.3 to 1.6 | 10 to 20 |
| **After 25 ms plus twice the follower's extra distance, and delegate only after ten witnessed commits in a row** (three seeds) | 32 | 82 to 87 | 2.5 to 2.8 | 0 |
| The shorter wait alone (2 minutes) | 32 | 80 | 2.7 | 40, extrapolated |
| After 10 ms, without delegations (2 minutes) | 31 | 75 | 7.9 | |
| Commit on the quorum alone, which [is unsafe](bugs/storage-4.md) (2 minutes) | 27 | 55 | 0 | 0 |

The earlier wait included the distance because a write to the coordinators takes as long. That was the wrong reason: the write races the follower, and loses nothing if it comes second.
A standing delegation for healthy shards was not built. It binds each partial commit to one follower, and would extend [the delegates' stop](delegates.md#the-one-new-stop) to healthy shards.
With the owner's batch delay held at 2 ms, the mean was 27. I left that delay, since it saves the CPU that those machines lacked.

## Thread priorities

A thread that works for 1 ms of every 3, beside busy threads on three cores, waited this long per wakeup (mean and p99, in ms; a C program):

| Busy threads | At nice 0 | 5 | 10 | 19 |
|---|---|---|---|---|
| 3 | 1.0, 3.8 | 0.1, 0.1 | 0.1, 0.1 | 0.1, 0.1 |
| 12 | 2.7, 15 | 1.0, 9.6 | 0.3, 6.8 | 0.1, 0.2 |

A commit has four such wakeups. With all read threads at nice 10, twelve rooms with shared clauses had a p99 of 42 and 43 ms in the median second, against 45 and 45, on two sequencer cores that were only half busy.
But on saturated shared cores those threads then ran for 76 ms of a failover's first second and waited for 869, and edits paused for 3.4 s, against 1.3 to 1.4 without it. "Lower the priority of only those reads that nobody awaits" therefore keeps loads and lookups at the normal priority.
