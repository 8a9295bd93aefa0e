# Compressing a contract once

## Problem

An import ran at 222 contracts/s on three cores, and a restore at 490 on four. A preloaded contract has 49,000 characters on average, and takes 17 kB on a replica.
The sequencers took 7.6 ms for it and wrote 690 kB. Its 55 kB were journaled, and written to RocksDB as a value and as a retained entry. Each flush compressed both with LZ4, and each compaction did so again, or with Zstandard.

**Roofline.** One compression takes 0.2 ms. Each replica must then receive, journal and store 17 kB: about 0.05 ms at 1 GB/s for each of those. That is 0.35 ms for three replicas, and 0.15 for a restore of values that are compressed already.

## Options

| Option | Verdict |
|---|---|
| Table files that the command builds and every replica ingests | Not built. It helps only restores, and [needs changes to shard copies](archive.md#ingesting-table-files-rejected) |
| RocksDB's blob files | Not built. They spare only compactions, and erasure and salvage work on table files |
| A compressed form of entry 1's delta | Not built. It leaves out the snapshots and history of a contract that has been edited |
| Retained entries that refer to stored values | Not built. A deletion would break the retained log, and so leave a gap in the archive |
| **A compressed form of any stored value** | Chosen: `ValueCompression` |

The owner compresses the history chunk of entry 1, off its event loop. A restore compresses history chunks and snapshots that are not compressed yet. Replicas store those bytes without opening them.
RocksDB's compressors give up on them quickly, so `log` needed no change. Snapshots that a replica builds are left to RocksDB, because most are soon replaced.

**Costs.** An archive's file no longer shares passages between contracts from one template. A sequencer loads one more native library.

## Imports

`bench preload` into three sequencers, with one gateway and an archiver. All had the optimizing compiler, on 4 cores that other work also used at times, so the CPU is more reliable than the rate. Each row adds one change, and is one run of 10,000 to 14,000 contracts with one edit each on average.

| | Contracts/s | CPU per contract: sequencers | Preloader | Written by the sequencers |
|---|---|---|---|---|
| Before | 267 | 7.6 ms | 2.35 ms | 690 kB |
| Compressed values; the preloader copies passages that are already UTF-8 | 278 | 4.1 ms | 1.74 ms | 320 kB |
| A user for each of the preloader's threads, and no handoffs in its HTTP client | 564 | 2.6 ms | 1.18 ms | 260 kB |
| The final code, with 200,000 contracts, and typists for 60 s | 755 | 2.4 ms | 0.70 ms | 580 kB |

**Wrong guess.** I had taken the first rate for the CPU's limit, and halving the CPU left it unchanged. One user may send 5,000 units of 4 KiB a second to a gateway's event loop, which is about 350 contracts.
At the higher rate, commits share their syncs, which saved another third. The same limit applies to an integration that imports with one token.

In the last run, 60 typists had a p99 of 74 ms, and no node was evicted. The archive was at most 2.7 s behind, after 7.7 s during its first base copies. A sequencer that owns 1,000 contracts a second, and replicates twice as many, needs 2.4 cores (computed).
The gateway takes 1.0 ms per contract, two thirds of it to parse JSON.

### The window across sites

On real machines in three sites, nine sequencers imported 1,000 to 1,200 contracts a second and were three quarters idle. Another run failed, because owners refused some creations for 40 s. `ImportQueueTest` simulates both:

| Change | Simulated load | Before | After |
|---|---|---|---|
| The window halves only if a whole round trip is slow, and stays between 4 and 128 | A round trip of 70 ms, where a tenth of the commits take 50 ms longer | 65 a second | 1,542 |
| A user whose requests expire keeps its turn | 400 users share 20 creations a second for 90 s | Some got none | Each got 3 or more |

## Restores

48,000 contracts from an archive, in one run each, with the start of cold nodes:

| | Sequencers' CPU per contract | Of that: applies | Memory after the restore |
|---|---|---|---|
| Compressed values | 1.78, 2.06 ms | 0.36, 0.39 ms | 220 to 240 MB |
| And glibc maps only allocations from 4 MiB, not from 128 KiB | 1.35 ms | 0.13 ms | 290 to 320 MB |

Two thirds of an apply had been page faults in write batches and memtable blocks. The command now has the optimizing compiler, without which SHA-256 is plain Java; its 0.25 to 0.32 ms per contract fell to 0.23, which is within the noise.

A backup of 40,000 contracts from release 0.4.0, restored alternately on 4 busy cores. The command now also compresses, since that backup's values are not compressed:

| | Seconds | Sequencers' CPU per contract | Written by them |
|---|---|---|---|
| 0.4.0 with `--threads 64 --max-rate 1000` | 119, 95, 97 | 8.6, 8.0, 8.2 ms | 830 to 860 kB |
| This design, with default options | 34, 28, 31 | 1.4, 1.3, 1.5 ms | 310 to 320 kB |

That is 3.1 to 3.5 times the rate, for a sixth of the CPU. **The target of ten times is missed.**

### The loss of every node

The 200,000 contracts above were under 3,000 keystrokes/s and 200 HTTP editors when every process was killed and the disks were deleted. A new cluster restored the archive of 3.4 GB, nearly all of it log.

| | |
|---|---|
| Restore | 200,930 documents in 120 s, with the check of the archive: 1,670 a second. A second restore of it took 118 s |
| CPU per contract | 1.40 ms on the sequencers, and 0.23 ms in the command |
| The HTTP editors' 200 documents, with 10,727 acknowledged edits | Each was a prefix. The oldest missing edit was acknowledged 1.1 s before the kill |
| 1,006 sampled contracts | Equal |

**What remains is the disk.** The cores were a fifth idle, the three sequencers wrote 850 MB/s to one shared disk, and one reported it as stalled once. A replica writes 170 kB for 17: by calculation, twice that size for the journal
and its zeros, and the value and its retained entry about four times each, in the flush and the compactions. The next step is to keep retained entries out of the compactions, in a column family of their own. It was not built, because salvage and erasure assume one.

## A store beyond the page cache

The store of those 200,000 contracts had 4.6 GB on each sequencer. A script dropped its table files from the page cache every second, in place of a memory limit. The disk is virtual, so its host may have cached them. One run, without a warm-up:

| | |
|---|---|
| Cold read over HTTP of 500 contracts, p50 and p99 | 3.8 and 11 ms |
| The same for 400 of 350,000 characters | 10 and 22 ms |
| Restart after SIGKILL, until ready | 2.5 s, reading 1 MB |
| Rebuild of an empty sequencer | 60 s for 3.6 GB, which is the limit of 64 MiB/s. [Before](imports.md#a-larger-store), 130,000 contracts took 153 s |
