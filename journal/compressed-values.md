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
