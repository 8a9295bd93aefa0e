# Why a hot room collapsed

## Problem

A room of 1,500 typists failed three runs of three in peer-bench (p99 0.9 to 2.9 s), with a whole core busy in the owner. At 10,000 edits/s, a client that is
0.6 s behind has missed 6,000 entries, and its edit must pass each of them. The owner's work is therefore rate times lag, and once that fills its core,
queueing adds lag. The state is stable: one cold start or pause enters it, and the room never leaves.

Lag also changes the edits. A client that waits pipelines its keystrokes and then composes them, and every fast path was for one simple edit.

| Where | What lag made dearer | Now |
|---|---|---|
| Owner, `Bridge` | A copy of all unseen entries for each pipelined edit. 2,000 bridges of 525 entries exhausted their memory limit, which caused resends | The bridge is the client's pending edits. The owner replays the shared log over them, as the client does |
| Owner, window | After 4,096 entries (0.4 s) an edit was rebased from storage or refused | 16,384 entries |
| Owner, composed edits | The general algorithm for each pair, and a cost estimate that sent keystrokes to another thread | Packed hunks that only shift (`EditPipeline`) |
| Owner, every edit | One step per entry | One search per block of 64 entries (`BlockSummary`) |
| SDK | quill-delta for a pending edit between the hunks of a composed entry, 17% of a lagging client's profile; the conflict detector's slow path for such entries, and for every entry in a changed line | Shifts; `GapIndex`; distant edits change the base text |
| Java client | The general algorithm in the same case | A shift |
| Load generator | Its cache of keystroke times missed every time beyond 1,024 entries of lag: 36% of its profile | 32,768 entries, 10% |

## Steps

`lattice bench hot-room` with 2,000 typists, servers on 4 cores of an idle 32-core machine, generator on the other 28. One run for each row, from cold JVMs.

| Version | p50, ms | p99, ms | Sequencers' cores |
|---|---|---|---|
| Pending edits as the bridge, hunks, larger window | 1,802 | 3,871 | 1.69 |
| + hunks of composed entries packed, Java client's shift | 1,239 | 3,195 | 1.68 |
| + block summaries (three runs, warm-up of 8 s instead of 6 s, contended host) | 134, 556, 8,274 | 3,604, 1,812, 15,729 | 1.64, 1.53, 0.73 |

Every run is invalid through generator lag, so none meets the target. The difference is in the course of a run. Without summaries the median stayed above 1 s to the end. With
them, two runs left the collapse that the cold start causes, after 14 to 16 s, and their last 2 s had a median of 35 to 37 ms and a p99 of 97 to 103 ms at the full rate. In the third
the generator stalled for 22 s. The virtual machine's CPUs waited 12 to 459 s for their host in these runs, against at most 2.5 s before.

## What remains

- Recovery takes far longer than 2 s from cold JVMs. The owner was not profiled again after the summaries. The generator needs a JIT warm-up of its own: it lags by 1.4 s or more in the first 2 s.
- In peer-bench the SDK's 28 driver processes are the limit. 1,200 typists kept them up to 83% busy (p99 240 ms, one run, with a profiler), and 1,500 saturated them in every run (p99 2.5 s or more; with the last
  version, 6.2 s once and undelivered keystrokes twice). That is about 2.7 µs per delivery, where 2,000 typists allow 1.2 µs. `24faa12` left them 83 to 88% busy at 1,500, so the SDK has become dearer per entry or lags more. The profile is flat: rope 17%, authors 7%, adapter and harness 9%.
- The changes in the SDK and the Java client were not timed separately. The percentages above are from profiles on an overloaded machine.

## Against `24faa12`

peer-bench with 1,500 typists, alternating with `1426d7e` on an idle machine. Each commit's drivers ran its own SDK.

| Commit | p99, ms | Drivers busy | Host CPU s, median |
|---|---|---|---|
| `24faa12` | 4,882, 819, 692 | 78 to 88% | 451 |
| `1426d7e` | Timeout, 5,636, 4,391 | 100% | 546 |

This is a regression, and the saturated drivers point to the SDK. The run that timed out had undelivered keystrokes and so unequal copies; the other five had equal ones.

The SDK's benchmark had hidden one cause, because its copies never typed, which leaves the conflict detector empty. After one keystroke in a very long paragraph, a remote entry cost 13.4 to 15.8 µs instead of about 2:
each nearby entry searched every passage's words three times. Searching only the passages that it touches gives 6.5 to 9.5 µs (12 copies, three runs each, a busy machine). In paragraphs of 340 characters
the change was within the noise, so it probably does not remove the regression.

## Wrong guesses

- I first rejected a block index: at an expected 2 ns per step, a plain loop would take a quarter of a core. It stayed at a whole core. A lagging client has three or four
  hunks in flight, and the profile showed 77% of the owner in that loop, about 165 µs per edit.
- I then blamed pointer chasing in composed entries. Packing them helped by a third, and the room stayed collapsed. A smaller constant only moves the
  point at which the loop closes.
- The Java generator looked too slow, and it was, but the owner stayed collapsed when the generator had half its time free.

## Why a block is exact

Composing entries and transforming once gives different results where edits touch ([transform-fast-path.md](transform-fast-path.md)). A summary is used only where
nothing touches: an unchanged character separates each pending hunk from every region that the block changes, so each single step would be a shift. Otherwise
the edit passes that block entry by entry. The cost is still linear in the lag, with a 64th of the steps, and bounded by the window.

## 2,000 typists in 0.3.0

The room still collapses. Three runs on four server cores had a p99 of 2.6, 6.5 and 6.7 s, and all were invalid through generator lag. The cold generator lags by 2 to 3.6 s at the start, which is beyond the owner's window of 16,384 entries.
The room then stays at about 1.9 s, also in seconds when the generator lags by under 50 ms. In the one profile the owner's loop was at most 60% busy and the gateways' loops 43%, while a read thread ran conflict checks, which edits that wait 2 s trigger.
I did not find what holds the queue. ZGC and 24 threads for the generator did not help: it lagged by 4 to 8 s from the 14th second on.
