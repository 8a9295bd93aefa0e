# The load generator and its checker

## Problem

A run at peak has 400,000 clients over up to 900 machines with unrelated clocks. Its results must fit in about 50 kB per
machine. It must still find one lost, duplicated or reordered edit, also when the defect is in the transformation code that
client and server share.

## Decisions

**Typists keep no copy.** A typist knows only its caret and the text that it has just typed. Its positions start at a space in
the snapshot, or where another typist inserted, so they never split a surrogate pair. It deletes only its own text. A heap
histogram of a generator with 3,316 clients, nearly all idle, showed 32 MB in all, including the JVM's own objects and a 4 MB text
corpus. Eight event loops received 456,000 deliveries/s at 15% load on the busiest one, and the process used 1.2 cores.

The cost: no typist deletes another's text, so overlapping deletes are left to the property tests and the simulator.

**Text is checked by counting.** Because typists delete only their own text, the final document must hold the initial code
points, plus those typed, less those deleted. That is one 64-bit sum per generator, and sums merge. Counting cannot see a character
in the wrong position, so typists also insert unique markers, and a sample of clients compares full copies.

**Streams are checked by sums too.** Each entry's digest includes its position, so a client needs three numbers for its whole stream, and
the checker compares them with prefix sums of the log. Every client is checked, not a sample.

**One histogram per second.** Faults injected from outside are known only at the merge, so the seconds cannot be combined earlier.

## What failed

- The first result format rounded to 16 steps per doubling. A test with six timelines of 180 s gave 72 kB. Now a file lowers its
  precision step by step, and only while it exceeds its share of 45 MB. A generator of `peak` at 2.5% wrote 13 to 28 kB for 16 s at full precision.
- The merge reported lost text that was not lost. One of three generators connected 47 s late, so the other two had read the
  document before it typed. The text check now uses the views with the highest `seq`; the late run is still reported as invalid.
- `reconnect-storm` counted 1,284 snapshot reads, which looked like resumes that load snapshots. They were first edits: at 1 key/s a
  pause lasts 10 s on average, so half of the 2,500 documents were first edited after the 5 s warm-up. With one keystroke per typist in the warm-up the count was 0.
- Wrong guess: that 90,000 keystrokes/s would overload three sequencers and two gateways. The other classes' p99 rose only from 17 to 69 ms. At 300,000 it rose to 540 ms, and was back
  at 26 ms once the 10 s after the overload had passed.
- Without a warm-up, `hot-room` measures the JIT of both sides: p99 was 397 ms in the first two seconds, with a generator lag of 266 ms, and 26 ms in the next two.
  The warm-up is therefore left out, but reported.

These runs shared a 32-core machine with other work, at a load average of 30 to 70.

## Generators on small machines

With 1,000,000 connections on real machines, keystrokes of the first seconds waited 18 s, and the generators lagged by up to 6 s. I could not repeat that size. At a small size the first second was slow for two reasons: the generator's
own JVM, and the loading of documents ([jit-warmup.md](jit-warmup.md)). Each row is one run of a cold generator on JDK 25, against a shared local cluster.

| Generator | JVM options | Lag p99, first second | Later seconds | Cores |
|---|---|---|---|---|
| 1 core, 1,100 connections, 23,000 deliveries/s | G1, both compilers | 302 ms | 6 to 31 ms | 0.89 |
| The same | Serial collector, C1 only | 39 ms | 4 to 25 ms | 0.46 |
| 2 cores, 7,000 connections | G1, both compilers | 80 ms | 2 to 21 ms | 1.19 |
| The same | G1, C1 only | 18 ms | 4 to 54 ms | 0.96 |
| The same | Serial, C1 only | 19 ms | 3 to 10 ms | 0.88 |
| 3 cores, 13,700 connections | Serial, C1 only | 24 ms | 6 to 13 ms | 1.07 |
| The same | Also a pretouched heap and one survivor copy (chosen) | 14 ms | 1 to 11 ms | 1.09 |
| The same | Parallel collector instead | 13 ms | 3 to 16 ms | 1.13 |
| The same | ZGC instead, with twice the memory | 12 ms | 1 to 7 ms | 1.30 |

On one core C2 competes with the event loop for the whole run. G1 grew its heap to 23 GB for 150 MB of objects, in pauses of up to 130 ms. `bench` on more than eight cores keeps G1 and both compilers; I did not try the largest rooms without them.
I did not ramp up the typists, which would only hide the start.

Each process used to keep 8 reads and 16 or 32 creations in flight: 29,000 creations for 900 processes, and three minutes of verification for 14,000 documents at an 80 ms round trip. The processes now divide a fixed total.
Two generators of `--count 900` at five times the peak used 0.2 cores each and wrote 23 and 25 kB; merging 900 copies took 12 s on one core.

**A lagging typist was not open-loop.** It typed one key per turn of its event loop. In `overload`, turns grew longer than the 10 ms between keys, so the generator offered less than it declared, and needed 38 s after the end to work off its
own backlog, which looked like a cluster that did not recover. It now types all overdue keys at once.

## The generators' own pauses

With a leader that starts all generators together, a third of the peak (1 key/s outside the hot rooms, 11 generators of 4 cores, servers of
`24faa12`) was still invalid: generator lag p99 23 and 24 ms. My guess was the missing optimizing compiler. Half of the machines got it, and
their lag did not separate from the others'. The collector's log showed the cause: a pause of 10 to 48 ms twice a second, on the sender and on the receiver.

| Generator | Lag p99 | Lag p99.9 | Hot class p99 |
|---|---|---|---|
| Serial collector, young generation 32 MiB | 23, 24 ms | 42, 46 ms | 86 ms in the second run |
| Serial or parallel collector, young generation 2 or 4 GiB (some machines of one run) | | Pauses of 20 to 200 ms, two or three a run | |
| ZGC with both compilers, 3 GiB touched at the start (chosen) | 5.3 ms | 17 ms | 66 ms; the sequencers ran on ZGC too in this run |

The two changes in the last row were not separated. `/proc/net/snmp` was a wrong source for packets: it also counts the segments of the test network's
tunnel, and showed 100,000 a second where the interface carried 51,000. `bench probe` reads interfaces instead.

## Targets and measurements of the report

- **A stalling node** must be evicted when its fault ends. The p99 alone would pass 250 ms of every 5 s, which delays under 1% of the deliveries by 200 ms.
- **The dashboard's p99** must be within 20% of the generators' for each stall and lost zone, on a local cluster. The benchmark evaluates the first panel's query on the gateways' metrics, from the fault's
  start until 2 s after its nodes are ready, and compares the higher of `busy` and `quiet` with the generators' keystroke-to-screen p99 in those seconds, divided alike.
- **A run is invalid** if the p99 lag of the typists' loops or of the idle clients' exceeds `maxLagMillis`, an event loop is over 90% busy, a client was not open when typing
  started, or a generator's result is missing.
- **Server CPU** is sampled once a second for a local cluster. Memory samples need Linux.
- **Memory** is the lowest sample in each third of a run; the benchmark forces no collection. "Heap" leaves out eden, and is close to the live heap if a third spans one of the
  node's periodic collections. "Cache" is the part that the node attributes to active documents or cached log entries.

| Target | Limit |
|---|---|
| CPU per entry, of the SDK and of the browser | In the last interval, under 1.25 times that of the first. With `--reference-sdk`, the SDK's mean is under the reference's |
| Heap per client | Grows by less than 2 MiB from the end of the first interval to the end of the last |
| Keystroke to paint, p99 in the first and the last interval | 100 ms up to 300,000 characters, and 200 ms above |
| Work per entry: the SDK's executed functions and blocks, by V8's precise coverage | Under `sdk.maxWorkPerEntry` in every interval, and at most doubles. `--ignore-timing` does not waive it |

## Polling

At a quarter of the peak, the gateways' loops took 1.2 cores in user mode and 4.5 in the kernel: 20 µs for each of 223,000 sends a second. On loopback, a send also wakes the receiving thread, which on a virtual machine
needs an interrupt between cores. No server pays that for a remote client. Generators now read their sockets once a millisecond, and the wait counts as latency; timers stay exact, and the checks are unchanged.

With the servers of 0.4.0, the gateways' kernel time fell from 4.5 cores (three runs) to 2.8 (one run), and the generators' loops from 8.8 to 6.4. So that release takes 466 µs per keystroke with this generator, against 569 to 706 with its own.
This is no gain of the product. Compare releases with one generator, through `--server-release`. Two loops per generator instead of four saved the generators 0.5 cores and the servers nothing.

## Lag at the three-site peak

The last runs on real machines were invalid, with a lag of 31 to 53 ms at p99. I looked for a cause in the generator, with one machine's share of that load: 10,779 TLS connections, 1,650 keystrokes/s and contracts of real length, on JDK 25 with ZGC.
Its lag was 2.8 and 8.5 ms at p99 in two runs, on four cores that also ran the cluster. It allocated 53 MB/s. The first run's log had no allocation stall and no pause over 10 ms, and no method stood out in its profile.
**I found no cause of the steady lag.** Earlier runs on such machines had 8 and 10 ms at a higher CPU use, so my guess is the time that the hosts withheld.

A reconnect storm did show two faults:

- **Idle clients' handshakes ran on the typists' threads,** and delayed their keystrokes and deliveries by seconds. Idle connections and cold opens now have loops of their own.
- **The lag probe ran once per turn of its loop.** Turns of over 50 ms therefore added up to a lag of 5 s that no task had. It now records all overdue probes at once, as a typist does with its keys.

With both changes, the lag in [that storm](reconnect-storm.md#a-lost-site) was 224 to 865 ms at p99 instead of 3,461, with the same servers and client. They were not measured apart.
