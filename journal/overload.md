# Overload, restarts and slow readers on real processes

Every figure is from a shared machine at a load average of 25 to 160, and from one run unless it says otherwise.

## A saturated gateway accepted nobody

The suspicion was a collapse through resent edits: at 50,000 keystrokes/s from cold JVMs, keystrokes waited 26 s. It was wrong. The sequencers refused 649 of
629,000 edits, and 307,000 keystrokes/s of overload recovered within 2 s. The long waits belonged to 2,246 clients that had lost their connection and needed 18 s to resume.

To reproduce it, 8,000 typists used two gateways and one was killed. The other was busy, and the dropped clients resumed only when the first came back, after 20 s.

| Attempt | Result |
|---|---|
| Guess: opens starve in the paced admission queue. A late batch took one more task per millisecond of delay | Median resume 20 s against 18 s. Dropped before it was committed |
| Look at the sockets | The listen queue stayed full at 4,097, and the gateway took 32 connections in 3 s and then none |
| `respectMaybeMoreData(false)` on the server channel (`3057df3`) | `ConnectionAcceptorTest`: 50 accepts in one turn instead of 1 |

Netty's epoll transport ended its accept loop after one connection, whatever `maxMessagesPerRead` said. So the limits of 16 and 512 in
[reconnect-storm.md](reconnect-storm.md) never applied on Linux. An idle loop hides this, because its turns are short.

The one repeat of the 8,000-typist run after the fix was no better (18 s), but its generator lagged by 5.7 s while a build ran beside it. **The gain on a
saturated gateway is therefore shown only by the unit test.** Later, 10,000 clients resumed in 2.4 and 2.5 s, and were current 1.2 s after the last node was ready
following a total outage. The 10 s that real machines had needed after an outage was not reproduced, so its cause is unconfirmed.

A Java client whose own process has stalled now gets 250 ms to read before it declares its gateway silent (`0f24b0f`). The generator had stalled for up to 5 s in the runs that lost
connections. The gain was not measured separately.

## Rolling restart: cold code, not the pace of handovers

| Version | p99 in the worst 10 s | Longest pause |
|---|---|---|
| 16 shards per tick (two runs) | 151, 131 ms | 285, 479 ms |
| 4 shards per tick (`20cb1ba`, removed by `5d01f72`) | 323 ms | 458 ms |
| 16 per tick, `--jit-warmup 3s` (three runs) | 31, 39, 67 ms | 162, 114, 177 ms |

The spikes came when a node that had just restarted took its first shards, however few. Slower pacing only added 2 to 3 s to each shutdown.

## Slow readers filled the kernel, not the gateway

`slow-readers` passed while the gauge of lagging readers stayed at 0. Linux was queueing the stream, up to 4 MiB for each socket, so a thousand stalled readers could hold 4 GiB.
A fixed send buffer would also cap the throughput of distant clients, so the gateway sets `TCP_NOTSENT_LOWAT` to 128 KiB (`4bf20f1`). With 5% pastes, the largest send queue
was 1.6 MB and growing before, and 138 kB after, when the gauge counted the stalled readers. Without the extra pastes, the readers' own receive buffers still absorb most of a 30 s run.

## Read threads

Six content loads could run on four threads, so large documents could occupy all of them while subscriptions waited. Now four run on six threads (`58b1179`). This came from reading
the code and was not measured separately. Opens of 10 million characters still raised other documents to a p99 of 240 ms in the worst second; the next step is to profile the
copies that such a response makes on the event loops.

## Measuring on a shared machine

`nice` changed nothing, because the kernel grouped processes by session and shared the CPU equally between sessions. A whole benchmark in one session got 4 to 7 cores, which invalidated the
soak. Starting each node in its own session gave valid runs at a load average of 100.
