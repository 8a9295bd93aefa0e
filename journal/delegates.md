# Commits without the coordinators while a replica is down

## Problem

Since [storage-4](bugs/storage-4.md), a commit that one replica lacks waited for a write to the coordinators. With one of three sites lost they took up to 100 writes a second instead of 4, and p99 rose by 40 to 75%.
With one of them down too, restarting another stopped all editing. The goal was a constant number of writes per failure, with every guarantee about snapshots kept.

## What cannot be had

- **Some third machine must hear of each commit** (storage-4 has the proof). If that is not the coordinators, and it fails together with one of the two replicas, the shard must wait, although the old rule continued.
  So every candidate stops somewhere new. The choice is how many failures that takes: the old rule stops at a replica and two coordinators, and the new one at a replica and two delegates. With four sequencers there is one delegate.
- **A healthy commit cannot skip the slower distant replica.** To survive the loss of the owner's site and a rollback, two machines outside that site must know it. A witness there is as far away as the replica.
  The 43 to 52 ms [at the peak](where-the-time-goes.md) are therefore queues and batches, on top of one round trip.
- **A cluster of three has no third machine,** and keeps the old rule. For it, a coordinator's restart with a site down still stops editing: the restarted member [cannot show that it has lost nothing](bugs/storage-6.md).

## The one new stop

The goal had two demands: editing continues while a replica and all coordinators are down, and no shard stops where release 0.4.0 continued. With delegates, a shard waits if an in-sync replica and all delegates fail before the absent replica has caught up.
**No rule meets both demands and survives one rollback.** Take any rule, with replicas A, B and C, of which C is absent, and no bound on pauses or delays.

1. The first demand gives a run in which the rule commits an edit while neither C nor a coordinator receives anything. Let *t* be a time just before that edit, and W the other machines that hear of it, such as delegates and gateways.
2. **Run 1.** B's machine is saved at *t*. The edit commits. A and W fail, B resumes from its snapshot, and C and the coordinators become reachable.
3. **Run 2.** B is paused at *t*, and A and W fail before the edit arrives. B resumes at the same moment as in run 1, and C and the coordinators become reachable.
4. Every running machine has the same state and receives the same messages in both runs, so the rule acts alike in both.
5. Release 0.4.0 continues in run 2: two replicas and the coordinators are up, and B has every published commit. The second demand makes the rule continue too, so it also continues in run 1, where that loses the edit.

The model's `no-delegation-read` is that rule, and Spin prints run 1 for it. `DelegationTest` shows that the return of any one of the failed machines ends the wait.
A rule can only choose W. Neither rule's stops contain the other's, and the old one stops after three failures too: a replica and two coordinators.

| Way to make the stop rarer | Why it was not built |
|---|---|
| More delegates | Each commit waits for the slowest of them. The two already span both remaining sites |
| Also publish to the coordinators in the background | Run 1 is unchanged for the edits since the last such write, and a takeover cannot know that there are none |
| Close the delegation of an idle shard | It protects only shards that nobody edits. Their first edit would need the coordinators, against the first demand |
| The returning replica witnesses positions while it catches up | It shortens the window by the catch-up, but makes each commit wait for the busiest and coldest node |
| Trust B if no peer has seen a gap in its heartbeats | A snapshot would have to take longer than that gap, so safety would rest on a clock |

## Candidates

| Candidate | Result |
|---|---|
| An in-sync set, as in Kafka: one write removes the replica | Built ("Try an in-sync set without delegates", removed by the next commit). It is the fastest. But it is safe only if a takeover waits for the whole set (the model's `no-delegate` loses an entry otherwise). So a replica that was late, followed by the owner's death, stops the shard: 18 of the 29 cases of `DelegationTest` failed. And a replica returns only through a new epoch, which reloads every document |
| A substitute that stores entries | Not built. It needs an epoch change, a bounded log on a node without the shard, and fetches from it. It would save the second round trip |
| Delegates that store positions *in parallel* with the append | Rejected by the model (`early-positions`): a resumed owner overwrites a position by one of its fork. Without any rollback, an owner that dies between the two sends also leaves a position that no survivor has |
| **Delegates that store positions after the in-sync set has the entry** | Chosen. It is the in-sync set with a remedy, and needs no epoch change. [Safety](../docs/contributors/safety.md#delegates) has the rules |
| The follower forwards the position to a delegate in its own site | Not built. It would save the round trip too, but the position would precede the owner's own sync |

A delegate in the owner's site alone would cost 1 ms instead of 15. It would fail with that site, so a flapping site followed by a lost one would stop shards. One in each remaining site is therefore required.
Delegates that keep positions only in memory would save an fsync, but a cluster that restarts without one machine would wait for it.

## Measurements

`lost-site --scale 0.002` with 20 typists in the room and an outage of 30 s: six sequencers, sites 15 ms apart, clients at 80 ms, TLS. The retention was cut to 10 s, so that the return copies shards.
All 17 processes shared four cores of a busy machine, and every run reported itself invalid for relay lag. The variants alternated. Times are the room's, in ms, with one figure per run.

| Rule | Median on three sites | On two | p99 on three | On two | Coordinator writes/s in the outage, failover included | Typist's pause | Worst second of the return, any class |
|---|---|---|---|---|---|---|---|
| The coordinators | 108, 114, 107 | 146, 168, 172 | 122, 135, 122 | 172, 206, 213 | 102, 91, 73 | 2,284, 3,011, 2,908 | 346, 335, 384 |
| An in-sync set | 108, 114 | 115, 108 | 145, 128 | 150, 124 | 14, 12 | 2,519, 2,304 | 1,280, 453 |
| **Delegates** | 108, 115, 109 | 133, 127, 124 | 122, 134, 131 | 148, 157, 140 | 16, 12, 11 | 2,765, 2,970, 2,140 | 282, 333, 311 |

So p99 rises by 7 to 22% instead of 41 to 74%, against a target of 20. **No variant kept every second of the return under 200 ms.** Delegates cost the sequencers about 0.1 core more than the old rule, at 200 keystrokes a second.

**`lost-zone --scale 0.1`** with six sequencers, at a load average of 100 to 180: the room's median in the outage was 30 to 35 ms before (two runs), and 6 to 11 ms after (three). A typist's longest pause was 2.0 and 2.3 s before, and 2.6 to 3.2 s after.
In the simulated log both rules pause equally, to within 50 ms, for each length of the coordinators' election. I therefore guess that the elections differed, and did not confirm it.

**Without coordinators.** Six sequencers in two cells; the owner is killed, and 4 s later all three coordinators are paused for 20 s. Before, the documents of that cell stopped for 21.1 s.
With delegates the longest pause was the failover's 0.5 s. One run each, at a load average of 160. With a sequencer down and the coordinators up, the room's median was 22 to 31 ms before, and 7 to 10 ms after.

**Twelve minutes** (814 connections, 4,000 stored documents, beside a simulator on the same cores): 3.6 coordinator writes a second against 4.0 when healthy, and a typist's longest pause was 3.2 s.
The first three seconds of the return had a p99 of 238, 237 and 211 ms, and later ones at most 173. The wait of 10.8 s in [an earlier run](local-sites.md) did not recur.
That run's growing file descriptors did: [probes left their sockets open](bugs/probe-leaks-socket.md).

## The wait for a late replica

It was 25 to 50 ms at any distance. It is now 25 ms plus two of the link's shortest round trips, since a write to the coordinators takes that long too, and counts at most 25 ms as distance.
By itself that raised the longest waits behind a link with 5% loss from under 180 ms to 230, so a degraded replica is not waited for at all. Ten writes in a row for one replica open a delegation.
On real machines that did not end the writes of healthy sequencers, and [the wait is shorter again](noisy-hosts.md).

## A lost site

Placement rebuilt a silent site's replicas after 5 minutes, inside the two sites that already carry half as much again. It now leaves a zone of several sequencers alone while all are silent, and restarts the timeout when one returns.
A zone with one sequencer is a machine, and is replaced as before.

Copies now slow down while heartbeats queue, to at most a quarter; their gain by itself is not shown. A slow start over 8 s ("Start shard copies slowly…", removed by the next commit) left the return's worst second at 291 ms against 282, in one run each,
and made a repair of 16 MiB take 2 s instead of 0.3. That second precedes most copies: all links and TLS sessions are opened in it. Catch-up is not paced, because it must outrun its owner.

## Two sites on real machines

At the whole peak, commits took 85 to 170 ms on two sites, against 48 on three. The coordinators were off the path, with under 10 publications a second. A commit then needs the only follower, and after it the slower of two delegates: three of the five other sequencers, in two steps.
Two of the six had lost 52 and 31% of their CPU to their hosts, and a third was saturated, so most owners had one of them on that path. That explains slow commits on idle owners, but no run timed the steps.
Delegates are chosen by a hash, and the coordinators are asked only after 150 ms without any progress, so a delegate that is slow but keeps answering is never replaced. [Both the second step and the choice have changed since](relayed-positions.md).

## The return

With an outage of 25 s and no copies, only the first second after the return missed the target, with a p99 of 223 ms (one run). The shards' moves back came later, and stayed under 190.
A slow edit of that second spent 101 ms on its commit. Once the returning replica had caught up, each commit waited for it first, for 25 to 150 ms, and only then asked the delegates.
While a delegation is open, the delegates are now asked at once, and race that replica. Only a missed timeout keeps the delegation open, or a distant replica would never end it.

## Checks

- Spin: one delegation by any owner, with a rollback of any replica or of the delegate, holds in 6.9 million states. So do two successive delegations with a resumed owner (3.8 million), and two takeovers after one with a resumed follower or owner (4.9 and 2.4 million). Without those restrictions, the search of two delegations had not ended after 12 minutes. Each of the nine rules has an instance that fails without it.
- Ten mutants of the Java code each fail `DelegationTest`. Three survived its first version, one because a test never unblocked the delegates' links.
- `RandomRollbackTest` passed 10,000 seeds. Without the takeover's read of the delegations, 15 of 1,500 lose an entry.
- Its second schedule stalls the resumed process's disk. It passed 300 seeds, and 5 of its first 30 lose an entry without the fix [below](#a-loss-that-a-review-found).
- The simulator ran 10,000 new seeds, of which about 40% open a delegation. Seven failed, all in the comparison of stored conflicts, which also failed before this change. In 3,000 seeds of an earlier build, one idle copy was one entry behind after 2 s; that is unexplained.

## Wrong guesses

- **That closing a delegation is just a write.** A resumed owner would still use it, with a follower and delegates that never heard of the end. One delegate must be fenced first, or else the epoch must end.
- **That the coordinators remain a fallback for any quorum.** Their check of a node's own report exposes a resumed owner only if each commit writes there. With a delegation open, only the in-sync follower does.
- **That a takeover which cannot finish is harmless.** It renews the lease on each attempt, which would hide the shard from `force-recover`. A claim now also needs a reachable delegate.
- The simulator required that a restored machine is never verified below what it acknowledged. That was a side effect of the writes that are gone, so it now accepts a position that a delegate has stored.

Nothing was deleted. The coordinators' rule is the fallback, and the peers' reports still expose an old disk at a start.

## A loss that a review found

A second reader, a model, compared the code with the Spin model. The model's withdrawal publishes the position that the fenced delegate holds; the code published the owner's own.
An owner that resumed from a memory snapshot, with a committed entry still unsynced in its tail, withdrew with the earlier position, and a takeover with the absent replica then lost that entry.
The owner now publishes the later of the two, and `DelegationTest` has the schedule. The 10,000 random rollback seeds had missed it.

With that fix, 16,000 new simulator seeds (2,000 from each of 110,000,000, 110,100,000 and so on) broke no check of the log. Twelve failed `ConflictCheck`, all in clusters that started below feature level 5.

After [the earlier witness](noisy-hosts.md) and [the paced claims](many-shard-failover.md), 8,000 new seeds from 121,000,000 passed every check. With "Let the delegates race a returning replica" too, so did 18,000 from 122,000,000. The goal of 100,000 was not reached.
