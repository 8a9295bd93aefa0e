# The first seconds, and the lost capacity of 0.2.0

## Problem

In peer-bench's `many-documents`, 40,000 edits/s on four server cores had a p99 of 219 to 244 ms in 0.1.0, and 504 to 893 in 0.2.0. Changes to the batching controller did not
bring it back, a bisection by single runs failed, and only a JIT warm-up helped.

## Method

The harness starts 8,000 typists at once on cold processes, and measures seconds 5 to 15. I added the p99 of each second's keystrokes, the drivers' lag, and each server thread's CPU time
from `/proc/PID/task/*/schedstat`. Two runs at a time shared an otherwise idle machine of 32 cores, each with 4 server cores and 12 drivers, on JDK 17. Each figure is one run. I discarded four runs during which the host withheld CPU.

## The cause

| 40,000 edits/s | Measured p99, ms | p99 of second 0 | Of seconds 7 to 14, median | Server CPU s in the window | Busiest driver |
|---|---|---|---|---|---|
| 0.1.0 | 285, 153 | 2,163, 1,753 | 140, 135 | 32.9, 30.6 | 42%, 41% |
| 0.2.0 | 586, 281 | 4,948, 3,785 | 118, 97 | 35.7, 34.8 | 73%, 67% |
| 0.2.0, whose SDK does not compare gateways | 250, 422 | 2,998, 3,523 | 151, 185 | 35.2, 32.4 | 70%, 72% |
| 0.2.0 with the SDK of 0.1.0 | 195 | 2,818 | 131 | 34.5 | 47% |
| 0.1.0, C1 only | 161 | 1,360 | 155 | 34.6 | 41% |
| 0.2.0, C1 only | 219 | 3,850 | 161 | 34.8 | 68% |

**In 0.2.0 the steady latency did not regress. The start did.** Both releases fall behind at once, and the measured p99 is what remains of that backlog after 5 s. The backlog of 0.2.0 is twice as long, for three reasons:

- **Its SDK takes two thirds more CPU,** and the cold drivers lagged by 0.9 s instead of 0.2 s.
- **Slowly served clients [compare gateways](comparing-gateways.md).** A lagging client's ping timer runs before it has read the answer. In a run at 36,000 edits/s on a busy machine, one gateway's connections rose from 3,560 to 6,610 in the fourth second.
- **Its servers take a tenth more CPU.** At 24,000 edits/s, the journal threads took 0.3 cores instead of 0.15, because commits were 2 ms apart, and the coordinators 0.12 instead of 0.06.

Compilation multiplies these, in both releases. Five JVMs compile the same code: in the first 5 s, C2 took 6.4 to 8.7 of the 20 CPU seconds, and the event loops, which ran profiling code, 5.7 to 7.5.
With two runs per row, the share of each reason is uncertain. An earlier single run with the SDK of 0.1.0 had 594 ms.

## A collapse that came after 0.2.0

An edit that is pending for 2 s gets a [conflict check](conflict-checks.md). So a backlog of 2 s made every edit due for one, the checks took a quarter of the cores, and the backlog stayed: p99 3,408 ms at 40,000 edits/s, and 1,311 at 24,000.
Most of a check was RocksDB seeks. Latency reports and edit timers took 7% of a gateway's loop, and did not stand out in a sequencer's.

## Changes

| Change | By itself |
|---|---|
| C1 only in a local cluster with more nodes than cores | At 24,000 edits/s, p99 766 to 108 ms, and second 0 from 3,326 to 1,565. With 300 typists, 11.6 to 9.3 CPU s at the same p99 |
| `CheckPacer`: one check starts at a time, and the next after eight times its first read. A request that waits for a check skips the queue | Read threads in an overload: 0.95 to 0.2 cores, with pauses of at most 20 ms. The limit is now 100 ms |
| A client whose ping timer runs late waits that long again | At 30,000 edits/s on a busy machine, a gateway had 30 extra connections instead of 1,170 |
| `G1UpdateBufferSize=8192` in those local clusters | The gateways' collectors at 24,000 edits/s: 0.11 to 0.01 cores |
| The SDK reads a range beside a pending edit without copying it | Not timed. That function was 5% of a lagging driver's profile |

Together with the other changes of 0.3.0, in ms. The host withheld 1 to 2% of the CPU during each first run.

| Edits/s | Release | Measured p99 | p99 of second 0 | Of seconds 7 to 14, median |
|---|---|---|---|---|
| 24,000 | 0.2.0 | 252, 205, 105 | 2,916, 2,720, 2,638 | 64, 57, 46 |
| 24,000 | 0.3.0 | 1,327, 69, 75 | 2,228, 1,409, 1,311 | 842, 67, 68 |
| 32,000 | 0.3.0 | 173 | 1,933 | 148 |
| 40,000 | 0.2.0 | 860, 522, 328 | 4,784, 3,981, 3,850 | 216, 143, 100 |
| 40,000 | 0.3.0 | 696, 516, 283 | 2,392, 2,490, 1,737 | 487, 357, 224 |
| 60,000 | 0.3.0 | 3,211 | 3,113 | 2,048 |

The first second takes half as long. **The capacity of 0.1.0 is not back,** and at 40,000 edits/s the later seconds are worse than in 0.2.0: C1's code, the checks and the pings leave no slack to work off the backlog.
One run at 24,000 never recovered either.

In `bench overload --scale 0.5` on 12 cores of a busy machine, the other documents' p99 stayed between 0.5 and 1.1 s during the overload, and was under 130 ms in the 2 s after it. That run is invalid, because its generator lagged, and it broke promise 5 outside the overload. Another passed, with a p99 of 1.4 s during the overload and 24 ms outside it; I did not keep its recovery time.

**Costs.** With C1, the event loops of a warm cluster take up to a sixth more CPU, and large comparisons and exports were not measured. So deployed nodes keep C2 and their [warm-up](jit-warmup.md), and so does a local cluster with a core for each node.
After an overload or a failover, marks appear later: at 10 to 50 checks a second and node while it lasts. The G1 option is not in the roles' own files, because it needs `IgnoreUnrecognizedVMOptions` for a JDK that lacks it.

## Not adopted

| Option | Result |
|---|---|
| One permit for the checks' first read, so that they follow the turns of the event loop | No gain: the cores were the limit, and the loop still turned quickly. It was on main before `CheckPacer` |
| C2 threads at nice 19, with less profiling in C1's code | Second 0 at 24,000 edits/s: 1,507 against 2,228 ms on a busy machine. The JVM's option lowers C1's priority too, so it would need a system call of our own |
| `-C1ProfileBranches`, `-C1ProfileCalls` and `-C1ProfileCheckcasts` alone | 2,212 against 2,228 ms |
| `-Xms256m -Xmn96m`, pretouched | p99 705 against 733 ms, for 0.9 GB more. An earlier pair with 400 MB gave 266 against 2,851, when one side stayed under the 2 s that started the checks |
| A warm-up of 10 s in local clusters | A start of 28 s instead of 9. On four cores C2 still took 6 s of the first 5, and second 0 had 4,915 ms |
| JDK 25 | C2 took as long, and second 0 had 4,882 ms. [Its AOT cache](jvm-settings.md#not-adopted) stores no code, and I did not try it again |

**Wrong guesses.** I suspected the fair queue's limit per user, since the first keystroke loads a document. All documents were loaded within 2 s, and the sequencers then waited for edits that the drivers had not sent.

## Roofline

60,000 edits/s on four cores leave 67 µs per edit. One receive and three sends take 16 to 24 µs on loopback, and [a warm sequencer with a stub log](sequencer-hot-path.md) takes 12 µs with its replicas and collector: about 30 µs in all.
At 40,000 edits/s the cluster took 83 to 92: gateway loops 37, sequencer loops 22, collectors 10, applies 7, checks 5, journals 2 and coordinators 2. A sequencer's profile is flat: no Java method has over 3%, sequencing is a third of its loop, and commits and replication another fifth.

Once latency exceeds 200 ms, each client pings about once a second, which helps to keep it there. With comparisons disabled, 40,000 edits/s had a p99 of 381 ms instead of 733 and 963. Rarer pings from a client that still receives entries are the next step.

## The last measurement

peer-bench on `e7fecbf`, alternating with 0.2.0: an idle machine of 32 AMD EPYC cores, 4 server cores, JDK 17, and three runs of 10 s after 5 s.

| Load | Figure | `e7fecbf` | 0.2.0 |
|---|---|---|---|
| 300 typists | p99, ms | 18.3, 18.4, 22.8 | 18.3, 14.1, 14.5 |
| | Server cores | 0.78, 0.87, 1.03 | 2.09, 2.03, 2.09 |
| 40,000 edits/s | p50, ms | 98, 75, 105 | 78, 52, 33 |
| | p99, ms | 397, 381, 285 | 500, 226, 99 |

The room takes under half the CPU, for up to 8 ms more at p99. At 40,000 edits/s the p99 varies less, but each run's median is above that of its neighbor on 0.2.0.

The first seconds also decide [a quarter of the peak](performance-0.3.0.md#a-quarter-of-the-peak): p99 was 410 ms with the warm-up at 4.9 keys/s per typist, and over 1 s with five times as many slower typists.
