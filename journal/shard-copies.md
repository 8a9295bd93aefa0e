# What a shard copy costs other documents

**Problem.** Single runs of an early build showed small documents at 519 ms in the worst second while a sequencer was added, and at 218 to 1,131 ms during a drain.
Those runs shared their cores with other jobs, at a load average of 25 to 160, and were never profiled.

**Method.** The cluster held 2 GB per replica: 20,000 documents from `bench preload`, and 2,500 of 400,000 random characters whose IDs hash to one shard. Nine nodes had 4 cores to
themselves, and shared the disk with other jobs. Under `many-documents --scale 0.2`, each run added a sequencer, drained another, and emptied the disk of a third.
The state and kernel stack of the event loop, journal, apply and RocksDB threads were sampled every 20 ms, beside the safepoint log and the disk's counters.

**The stalls did not reproduce.** No second of an addition, drain or repair reached 200 ms in any run of any variant. The early build was not run again, so I cannot say
how much of the difference is the code and how much the machine.

## Where the time goes

In the first half of a drain, three nodes each receive up to 64 MiB/s, and the 4 cores are 95 to 100% busy. CPU seconds in 10 s of it (`e504306`, `perf`):

| Threads | CPU | Mostly |
|---|---|---|
| RocksDB compaction, at low priority | 9.1 | LZ4 and Zstandard |
| Sequencers' event loops | 6.6 | Edits; under 1.0 is in the code that moves chunks |
| Apply | 4.5 | Writing chunks; a third is page faults |
| Read | 3.9 | Scanning the source's store |
| RocksDB flush | 2.3 | LZ4 |
| Gateways' event loops | 2.3 | Edits |
| Optimizing compiler | 2.2 | |
| Journal | 1.4 | fsync |

In the worst seconds an event loop is runnable for 600 to 980 ms, although it averages 160 ms of CPU per second: it waits for a core.

**Wrong guesses.** I expected the journal's fsync to queue behind a copy's dirty pages, or a long safepoint. The worst seconds of the drains were short of cores instead, and no
G1 safepoint exceeded 100 ms. The disk did matter in a few seconds after a drain and during a repair (127 to 154 ms), when it wrote 500 to 680 MB/s or discarded up to 1 GB/s.
Those counters include the other jobs, whose share was not measured.

## Options

p99 of small documents in the worst second, in ms, with one figure per run. The first two rows alternated.

| Variant | Addition | Drain | Repair | Duration of addition, drain | Kept |
|---|---|---|---|---|---|
| Unchanged, `104172a` | 129, 92, 82 | 122, 109, 86 | 57, 83, 108 | 47 to 50 s, 33 to 39 s | Yes |
| Chunks of 512 KiB (`c1bc6fb`, removed by `af46236`) | 52, 95, 70 | 90, 95, 115 | 154, 71, 52 | 49 to 57 s, 35 to 39 s | No |
| Unchanged, `e504306`; the second run was profiled | 105, 54 | 134, 172 | 44, 53 | 49 to 51 s, 35 to 39 s | |
| Chunks of 512 KiB, on `e504306` | 76 | 130 | 90 | 55 s, 42 s | |
| Those chunks, and an adaptive pace (`5fb6ec3`, removed by `e93a331`) | 69 | 163 | Not run | 76 s, 59 s | No |
| Those chunks, and compaction under `SCHED_IDLE`, set from outside | 50 | 132 | Not run | 47 s, 36 s | No |

- **Smaller chunks.** A chunk is just over 1 MiB, so its receiver allocates a humongous frame buffer for each one. With 512 KiB, the pauses that such allocations force fell from 211 to 233 per run
  to 2 to 5. Ordinary collections replaced them: safepoints totalled 3.8 to 5.7 s before, and 4.1 to 5.9 s after. I had committed the change on the count of pauses alone.
  It halves what one copy transfers per round trip, so I removed it.
- **Adaptive pace.** Each chunk delayed the next by four times the duration of its write, down to a quarter of the rate. The median second of a drain fell from 38 to 29 ms, but the worst
  came at its start and did not improve. A repair that takes half as long again leaves shards on two replicas for longer.
- **`SCHED_IDLE`** should let a waking event loop take a compaction's core at once. The worst second of the drain did not change, and RocksDB's Java API does not offer it.

**Choice.** The code is unchanged. The next step would be to send table files and ingest them, which skips the receiver's write-ahead log, memtable and flush, and most of its compaction. It was not built.
