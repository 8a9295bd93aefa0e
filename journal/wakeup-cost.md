# Wakeups and socket writes

**Problem.** With compilation out of the way, a room of 300 still cost 1.3 µs per delivery, as much as Hocuspocus. Over half was the gateways' kernel time: about 12 µs per
system call, not the 5 µs that I had assumed. On loopback a `send` also runs the receiver's TCP input and wakes its core. The rest was about 1,500 wakeups a second in each role, each
for one keystroke on cold caches.

| 300 typists, 4 server cores, warm | p99, ms | µs per delivery |
|---|---|---|
| Commit tick 15 ms, two gateways (then the default) | 26 | 1.28 to 1.48 |
| Tick 50 ms, the room on one gateway | 64 | 0.90 |
| The same, with a poll interval of 5 ms | 74 | 0.63 |
| The same, with 15 s instead of 10 s of warm-up | 66 | 0.59 |
| Tick 55 ms, poll interval 7 ms (three runs) | 82 to 85 | 0.57 to 0.58 |

The poll interval makes an idle gateway loop sleep before it polls, so it reads and forwards several keystrokes at once. By itself it took the gateway loop from 1.39 to 0.84 s, and the
sequencer loops from 0.74 to 0.51 s. The last row was my guess at more margin. It saved almost nothing, and its p99 was worse than the peer's.
Three more runs at 50 ms and 5 ms then gave 0.53 to 0.66 µs at 64 to 69 ms.

**Choice.** The defaults keep the low latency, since p99 is what the product is judged by. Both settings are options.

## Many small documents

In a profile at 24,000 edits/s, `send` was 59% of a gateway loop, `recv` 5%, and system call entry about 1%. The sequencer's profile was flat, with no Java method above 5%.
What helped was [fewer writes](flush-tick.md#counting-from-the-first-entry).

## io_uring

I expected it to save only the system call entry. In a C program that alternates the two, 150 sends in one `io_uring_enter` cost 16 to 19 µs each, against 20 to 24 µs for `send`:
12 to 25% less. Netty's transport did not keep that gain. Its writes go through the pipeline, with a pooled buffer and a completion each, which the epoll path bypasses.
The prototype is `ff0ba41`. CPU seconds of the two gateway loops in 10 s, on a machine shared with other jobs, one run per cell unless a range is given:

| Transport | 300 typists | 18,000 edits/s |
|---|---|---|
| epoll | 4.9 to 5.1 | 10.8 (p50 27 ms) |
| io_uring, with direct `send` for client writes | 5.1 | 11.0 (p50 24 ms) |
| io_uring for everything | 5.7 | 10.8 (p50 9 ms) |

The last cell is better than it looks: the flush controller cannot see the time of submitted writes, so it batched less for the same CPU. That is not enough for a second transport,
which container runtimes often forbid. Batching sends outside Netty would need native code of our own, for about a tenth of a gateway's CPU.

## Idle coordinators

Three coordinators use 0.05 cores, spread over ten kinds of thread with at most 0.01 each: status reports and placement rounds, once a second. I left that alone. The JVM's
counter sampler woke every node 20 times a second, for 0.016 cores over eight nodes; `-XX:-UsePerfData` removes it.

## The client's window at an 80 ms round trip

100 documents with two typists each, through a proxy that delays 40 ms each way, in alternating 15 s runs at a load average of about 100.

| Edits in flight | p50, ms | p99, ms |
|---|---|---|
| 8 | 92, 86, 85, 88 | 137, 97, 95, 181 |
| 1 | 88, 92, 90 | 170, 273, 177 |

With one edit in flight, a keystroke in a burst waits up to a round trip for the previous acknowledgement. The best runs differ by 75 ms, which fits. The window stays at 8.

## Polling less often over the budget

The [CPU budget](batching-controller.md#a-budget-for-cpu) leaves a gateway with one wakeup, one read and one write to a sequencer for each keystroke. A loop that sleeps before it polls shares them among several.

| Rule | A quarter of the peak | 300 typists |
|---|---|---|
| No limit | 7.8 cores, on a host that withheld 38 CPU s | 1.30 cores, p50 11 ms |
| A token bucket of one wakeup per 4 ms ("Limit an event loop's wakeups with a token bucket") | 5.5 cores, the host withheld 5 s; the same p99 | 1.32 cores, p50 18 ms, with commits 10 ms apart |
| The same, per 2 or 3 ms | | 1.31 and 1.23 cores, p50 14 and 17 ms |

Each cell is one run, and the hosts differed, so the peak's gain is an upper bound. The room gained nothing, so the interval now follows the CPU budget: none until its bucket is half full, and 4 ms when it is full.
On such a gateway each step of an open or an HTTP request can wait those 4 ms too.

Netty's `delayNanos` takes `System.nanoTime()`, not its ticker's time. With the wrong one the loop slept past its timers, also in the runs above; a test found that.
