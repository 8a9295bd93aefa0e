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
