# When a room's edits are batched

## Problem

A room of 300 typists makes 450,000 deliveries/s. A socket write costs 5 µs at best, so writing each entry to each reader
would take over two cores. Entries have to wait for each other somewhere, and that wait is most of the latency.

All figures are from `./lattice bench` with two gateways, on a shared 32-core virtual machine at a load average of 30 to 80.
Latencies there are noisy, and a `send` cost 17 to 19 µs; CPU ratios between alternating runs are more reliable.

## The write path

A reader is a cursor. A flush copies the new entries once into one message, frames it once into a direct buffer, and calls
`send` on each reader's descriptor, bypassing Netty's pipeline. In the hot room, `send` was 67% of the gateway thread's samples,
`epoll_wait` 10%, and the fan-out code around `send` under 4%. What is left to gain is in the number of writes.
We did not build the version that writes through the pipeline, so the bypass has no figure of its own.

## Where to wait

First version: only the gateway waited, 14 ms between flushes of a room, and the owner committed each edit as it arrived. The
sequencers then used more CPU than the gateways (0.81 against 0.56 cores), for commits whose entries sat in a gateway anyway.

| Option | Sequencers, cores | Gateways, cores | p50, ms | p99, ms |
|---|---|---|---|---|
| The gateway waits 11 ms (three runs) | 0.73, 0.86, 0.79 | 0.50, 0.60, 0.62 | 10.4, 12.9, 10.2 | 20, 33, 18 |
| The owner also sequences on a 15 ms tick (two runs, alternating with those) | 0.43, 0.35 | 0.50, 0.46 | 13.0, 12.7 | 26, 33 |

We chose the second. The gateway's interval is shorter than the owner's tick, so it flushes each commit on arrival and the two
waits do not add up. About 2 ms of the higher median is 15 ms against 11 ms; the p99 is within the noise.

The owner does not know the reader count, so it first used the tick for documents with at least 400 edits/s from at least 64 clients. The peak runs lowered that to 48 edits/s from 8 clients (peak-on-real-machines.md).
The client count keeps one importing client, whose throughput is its window divided by the commit latency, off the tick.

Holding edits in the gateways before forwarding them would also save the owner's wakeups. We did not try it: unless the gateways'
ticks are in phase, an edit waits at one gateway to be sent and again at another to be flushed.

## The two waits did add up

The claim above was wrong at the tail. A commit that arrives 5 ms late, after a slow fsync, leaves 10 ms until the next one, which then waits for the gateway's 11 ms interval.
The peer harness, 300 typists, a cold cluster on 4 cores of an idle machine, one run each:

| Gateway interval | Commit tick | p50, ms | p99, ms | µs per delivery |
|---|---|---|---|---|
| 11 ms | 15 ms | 13.1 | 26.8 | 1.98 |
| 5 ms | 15 ms | 12.6 | 22.4 | 2.08 |
| 5 ms | 10 ms (chosen) | 9.3 | 17.9 | 2.29 |
| 5 ms | 8 ms | 8.3 | 17.0 | 2.60 |

I found this by accident: the second row was meant to have an 8 ms tick, but the adapter dropped the variable. Each commit costs the owner one packet per gateway, so a document on
more than 8 gateways keeps 15 ms. That threshold was not measured.

## Small documents

A document with up to 8 readers is flushed at once. When writes take over 35% of the loop's time, a controller raises a minimum
interval for all documents, up to 80 ms. At 60,000 edits/s over 4,000 three-person documents it reached about three entries per
flush, but both gateway threads were saturated (p50 257 ms), with `send` at 54% and `recv` at 7%. That load needs a second event loop
per gateway, or cheaper system calls than this machine had.

### Counting from the first entry

That interval ran from the previous flush. With entries 67 ms apart, an 80 ms interval then gives a flush every 100 ms. Waiting 80 ms from the first unflushed entry gives one every 147 ms,
for the same longest wait. Three-person documents, two gateways, otherwise as above:

| Variant | Edits/s | Gateways, CPU s | All kernel time, s | p50, ms | p99, ms |
|---|---|---|---|---|---|
| From the previous flush, up to 80 ms | 30,000 | 17.7 | 15.7 | 43 | 103 |
| From the first entry | 30,000 | 14.6 | 12.9 | 86 | 117 |
| From the previous flush | 40,000 | 18.9 | 17.0 | 58 | 164 |
| From the first entry (two runs) | 40,000 | 16.5, 17.0 | 14.3 | 89, 90 | 264, 120 |
| The same, up to 110 ms | 40,000 | 15.8 | 13.3 | 104 | 141 |
| The same, tolerating a write share that grows with the delay | 40,000 | 16.9 | 14.2 | 84 | 136 |

We chose the last, with up to 120 ms: a fixed target of 35% pinned the delay at its limit well before the loop was full. The cost is a higher median under heavy load.
On `428525c` the same load had a p99 of 193 to 200 ms, and the sequencers took 16.0 CPU s instead of 13.2. The heap flags are not the cause: beside the old ones,
three runs each gave 15.3 to 15.5 against 14.8 to 15.3 s. `4f519d6` took 13.6 s on a quiet host and 15.3 to 16.5 s on a contended one, so up to a tenth may come from later changes to the sequencer.

| Not adopted | Result |
|---|---|
| `--flush-interval 5ms` | Sequencers 12.9 instead of 13.8 CPU s at 40,000 edits/s, for 14 ms more at p99 |
| `--poll-interval 4ms` | 34.9 instead of 36.0 CPU s at 60,000 edits/s, and no better p99: a saturated loop batches by itself |
| Rounding due times down to 8 ms, so that writes come in bursts | No difference, in one run on a contended host |
| Holding back a message with only the reader's own edits | Not built. With the longer wait, I estimate 7 to 12% fewer writes |

## A mistake

The timer wheel first ran one 25 ms slot per wakeup, to let the loop read its sockets after a pause. On a saturated loop an
iteration takes longer than a slot, so heartbeats could fall behind without bound. A run at 45,000 edits/s lost 977 connections, which
made us look. The wheel now runs every overdue slot, and the saturated run above lost none; the machine's load also differed between the two.
