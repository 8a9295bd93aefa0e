# A sequencer's CPU under real typing

## Problem

At a quarter of the peak, the sequencers of 0.4.0 took 2.5 cores, or 160 µs per keystroke. The limit is about 15: 7 on the owner's [hot path](sequencer-hot-path.md), 1 on each of three replicas to apply it, and its share of a batch's sends and syncs.

A profile of `bench peak --scale 0.1`, on five saturated cores, gave these µs per keystroke:

| Threads | µs | Largest parts |
|---|---|---|
| Reads | 79 | [Conflict checks](distant-edits.md) 65; loads, opens and standby versions 5 |
| Event loops | 76 | Sequencing 14, the log 16, the kernel 13, timers and health 10, fan-out and presence 6 |
| Collector | 30 | The detectors' windows hold about 50 objects per entry, against 2 to 7 for an unapplied entry |
| Journal; apply | 15; 13 | Three syncs per node and commit interval; snapshots are a seventh of an apply |

The loop's profile is flat. A keystroke follows about 80 cache lines, and the same code took 17 µs per edit at 60,000 edits/s but about 90 at 6,000, where every batch starts cold and fixed costs count.

## Changes

Most figures are from a machine with a load average of 50 on 32 cores, where equal runs differ by 15%. They are therefore counts or profile samples of one run, unless the row says otherwise.

| Change | Gain by itself |
|---|---|
| Documents' timers share a tick of 50 ms (`CoarseTimers`) | Time slices of the loops 3,620/s to 2,420, and of the gateways 3,030 to 2,360. No measurable CPU |
| One poll per millisecond when busy (`WakeupBudget`) | On a separate machine, two runs each: at 6,000 edits/s in 2,000 documents, the loops took 0.52 and 0.49 cores against 0.57 and 0.64, at an equal p99. **With 300 typists they took 0.30 against 0.24,** and the median rose by 3 ms. The coordinators also took a fifth more in those runs, so that CPU may be noise |
| A document that is not busy computes its checksum after 2 s, not 0.4 s | Calculated for 1.1 keys/s: 0.11 rope copies and messages per keystroke instead of 0.64 |
| A document with one writer keeps no recent versions | One leaf copy fewer per document and 4 s. Not measured |
| A slice is 2 ms of measured time, and a lone edit skips the queue | The queue was 2% of the loop. The simulator's clock stands still, so a limit on edits' sizes remains. No room large enough to show the slices was run |
| Selections move through one array of longs | Three surviving objects fewer per entry. Not measured |
| The change index and standby versions read only a record's header | The second decode was 7% of an apply |
| `BufferedDocument` has up to 1,024 runs, and flushes only those that an edit touches | With four, rooms copied a leaf for each key on every replica: 7 of 54 kB per keystroke |
| No transformation past a client's own entries | 11% of the loop with agents was that work |
| Rivals' fragments are cached (`FragmentCache`) | With agents, fragment checks 3,860 samples to 1,860, and read threads 1.15 cores to 0.81 |

`WorkPerKeystrokeTest` counts the work of three fixed loads. These changes and those of the conflict checks together took its allocation per keystroke from 21, 63 and 74 kB to 20, 35 and 49. Those figures include the simulated disk and its checks.

## Result

A thin C generator that only inserts, without presence, against a default local cluster on four cores of a separate machine. Other clusters ran on its other cores. Seconds 4 or 5 to 10 or 15.

| Load | Target | Measured |
|---|---|---|
| 1,000 typists | p99 100 ms | 47 to 56 ms, two runs |
| 300 typists and 5,000 viewers, in Node.js clients, on six cores | p99 100 ms | 79, 76 and 78 ms |
| 300 typists | 0.7 cores | **1.12 and 1.14,** at a p99 of 22 to 33 ms |
| 60,000 edits/s in 4,000 documents | p99 200 ms | **243 to 1,418 ms,** with 49,000 to 59,000 edits/s acknowledged, three runs |
| The same with the optimizing compiler, which a local cluster on few cores turns off | | 125 to 290 ms from the 12th second, on 3.4 cores of which sequencers took 1.5. One run |
| A failover with 8,192 shards, on the busy machine | 1 s | **1.25 and 1.85 s.** ZooKeeper takes 2,731 claims |

## Rejected, and wrong guesses

- **That wakeups are most of the loop.** Polling every 4 ms cut its time slices by two thirds, but its CPU by only 13%, and added 7 ms to the median.
- **Aligning the owners' flushes on the wall clock,** so that they share syncs, saved 0.03 cores in the journal threads and nothing in the loops. The commit "Align the flushes of busy owners on the wall clock" has it, and the next one removes it.
- **Logging a large checkpoint of disputes less often,** up to every 5 s, aimed at 7% of the checks with agents. It also delayed the last one after typing stopped, and five simulator seeds missed their 2 s. The commit "Log a large checkpoint of disputes less often" has it.
- **Claiming busy shards before idle ones** gave 1.76 s with 8,192 shards, and would delay a quiet shard's first keystroke by up to 1.6 s.

## Open

Conflict checks remain the largest part: incremental listings, and windows of fewer objects. Coordinators spend half of their 0.13 cores on probing each other over HTTP.

## A second pass

**Missed: one core at a quarter of the peak.** On 32 idle cores, the three sequencers took 2.46 cores: event loops 0.76, read threads 0.76, collectors 0.38, compilers 0.20, applies 0.14 and journals 0.12. The detector was 0.56 of the read threads, and made 2.1 of every 3.6 GB.
Its reads of storage were not the cost. The loop's profile is flat: a submit is 10 µs, a commit 6, and sends and receives 9.

| Change | Gain by itself |
|---|---|
| The archiver's poll gets the last applied batch by a point read | 664 samples of 27,000 to under 110. Its seek read a block of every table file |
| A participant's encoding is kept until it changes | Lists for newcomers: 324 samples to 188 |
| The overlay keeps an edit's payload, which the log holds anyway, instead of up to six objects | **None measurable.** With 15,000 plain edits/s, the collectors took 0.033 and 0.037 cores before, and 0.040 and 0.061 after, on a busy machine. The guess that unapplied edits are what a pause copies was wrong: it is the detectors' windows. It stays for its smaller heap |
| Four collector threads, 256 MB young and a tenuring threshold of 1 | Rejected: 0.30 cores of pauses and 0.14 of marking instead of 0.38, with pauses of 28 ms instead of 10 |

With these changes and the detector's new structures, the same load took **2.66 cores** in one run of 18 s: read threads 0.63, event loops 0.81, pauses 0.41 and concurrent marking 0.28. A profiled run in between took 2.46.
The first run had no marking in its 8 s. A local cluster's heap keeps under 30% free, so its old generation stays near the threshold that starts a cycle; whether that or a change caused the eight cycles is not established.

### Four cores

The peer harness on four cores of an idle machine, beside a second cluster on other cores. One run per cell; cells are p50 and p99 in ms. **Missed: 60,000 edits/s under 200 ms.**

| Load | C1, the default | C2 | C2, with 40 s of warm-up |
|---|---|---|---|
| 60,000 edits/s, before [`ChangeSpan`](takeover-cost.md#checks-that-grew-with-lag) | 1,352; 2,785 | 844; 2,089 | 942; 2,245 |
| 60,000 edits/s | 1,516; 3,277 | 619; 1,704 | |
| The same with 192 MB young and a tenuring threshold of 0 | 1,245; 2,458 | 606; 1,786 | |
| 40,000 edits/s | 326; 647 | 84; 481 | |
| 300 typists, before `ChangeSpan` | 13; 37, on 1.51 cores | 13; 37, on 1.87 cores | |

At 60,000 edits/s, `ChangeSpan` took the checks from 0.46 and 0.42 cores to 0.17 and 0.19, and the collectors from 0.41 and 0.52 to 0.34 and 0.33. The four cores stayed saturated: with C2, gateways took 1.3, the sequencers' loops 0.9, compilers 0.45, collectors 0.35 and applies 0.25.
The serial collector paused for 0.67 cores. C1 stays the default on shared cores: C2 passes no further load, costs the room a quarter more, and starts 11 to 18 s later.

## A third pass

**Both targets stay missed, and this pass changed no default.** Half of 0.4.0's CPU is about 197 µs per keystroke, and the [gateways](gateway-roofline.md) alone take 205. No change to the sequencers can therefore reach it.

All runs used the build of `94ca037d`, with the servers and the generator on three cores of a busy machine. Those cores were nearly saturated, so the runs are invalid for latency, and checks saw more lag than usual. Seventeen runs kept promises 1 to 4.
The profiled run of the peak is only partly verified: I replaced its cluster during the verification, which then stopped at a refused token after 2,424 of 2,516 documents. One of its sequencers also had an empty cache after the first third, so it had probably handed over its shards.

### The peak

`bench peak --scale 0.1 --seed 270110`, with two rooms of 150 typists instead of one of 300, and 1,000 idle connections: 5,940 keystrokes/s on JDK 17 with C2. One profile of 25 s with kernel stacks, from about second 55.

| Cause | µs per keystroke | Largest parts |
|---|---|---|
| Conflict checks of entries | 25 | Collisions 7, screens and hunks 6, the window's two ropes 3 |
| Conflict rounds | 13 | Listing 7, checkpoints 3, the worker on the event loop 3 |
| Compilation | 19 | 60 in seconds 18 to 33. The nodes had warmed up on the same three cores; on 32 it is 13 |
| Collection pauses | 17 | Card scans and the copies that they cause 15 |
| Concurrent marking and refinement | 9 | The profile includes the cycle that each node starts every two minutes |
| Replication and commits on the loop | 13 | Fan-out 2 |
| Applies, on three replicas | 12 | RocksDB's point reads 3, its writes 2, snapshots 2 |
| Submits | 10 | Transforming and applying 3 |
| The journal | 7 | Syncs 4 |
| Wakeups; sends and receives | 5; 4 | |
| Memtable flushes; standby versions; ticks and health | 3; 2; 3 | No compaction ran |
| The rest, mostly Netty and executors | 18 | |
| **Total** | **160** | |

Across those rows, presence took 1.4 µs, metrics 1.1, the archiver's polls 0.6, and opens and closes 0.6 with so few idle connections. The scrub had finished its pass; in an earlier profile it took 3.
The coordinators add 0.10 cores, which is 6 µs at a quarter of the peak. The sequencers allocate about 37 kB per keystroke, half of it in conflict work.

**I expected background work to be a large part. It is under a tenth.** The largest cause is conflict detection, at 38 µs and much of the collectors' 26. No Java method has over 1.1% of the samples by itself, so what remains needs a new design:
IDs that [number a client's characters](detector-cost.md#on-a-cluster), an incremental listing, and versions that do not copy a path of `IdRope` for each key. In a class histogram those paths were about 800 of the window's bytes per entry. None was built.

### Many documents

peer-bench needs 18 cores and was not run again. `bench many-documents` stood in, with three typists in each of 1,000 documents of about 10,000 characters, no presence and C1: 15,020 keystrokes/s.

| Part | µs per keystroke |
|---|---|
| Conflict checks and rounds, of which fragments are a quarter | 48 |
| The sequencers' event loops | 30 |
| Their collection pauses | 16 |
| Applies, of which snapshots are a quarter | 11 |
| Journals and the sequencers' other threads | 4 |
| Gateways, of which `send` is a third | 29 |
| Coordinators and the archiver | 11 |
| **Total** | **149** |

60,000 edits/s on four cores allow 67 µs with no reserve. These typists jump to each other's carets, and peer-bench's checks [took only 3 µs](#four-cores). Without any check or collection, the other rows still add up to 85; larger batches lower them at a higher rate, but not far enough.

### Failed attempts

The collectors' figures are the ms per second of the three sequencers' pause threads, in alternating runs with C1.

| Attempt | Load | Without | With |
|---|---|---|---|
| `-XX:-ResizePLAB` | The peak, JDK 17 | 72, 65, 65 | 56, 56, 55 |
| | Many documents, JDK 17 | 239, 247 | 208, 194 |
| | The peak, JDK 17, tenuring threshold 0 | 84 | 53 |
| | The peak, **JDK 25,** tenuring threshold 0 as on a dedicated node | 66, 63 | **77, 76** |
| A tenuring threshold of 0 by itself | The peak, JDK 17 | 72 | 84, and 12 of refinement |

- **Fixed promotion buffers** ("Keep the sequencer's promotion buffers small") shorten JDK 17's walk through the block offset table, which was a fifth of a pause. They save 0.7% of the servers' CPU at the peak, which their totals do not show: 251, 266 and 259 µs against 273, 247 and 252.
  They cost JDK 25 as much, and that gain does not justify options by JDK version. With many collector threads it was not measured. On JDK 17, `LATTICE_JAVA_OPTS` can set it.
- **A tenuring threshold of 0.** The survivor space overflows, so I expected each object to be copied once instead of twice. The pauses got no cheaper.
- **Smaller nodes in `IdRope`** ("Use int offsets and narrower leaves in IdRope"). In a microbenchmark with equal results, an edit allocated 1,035 bytes instead of 1,214 with 300 typists, and 869 instead of 991 with ten. With its slices it took 1,657 ns against 1,674, and 1,056 against 1,008.
  That is 0.5% of a keystroke's allocation, and no time. Branches of eight children were a third slower.

The commit after each of the two named ones reverts it.
