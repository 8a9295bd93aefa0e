# Imports

## Problem

Creations and keystrokes shared every queue, and one backlog. With 48 importers on saturated cores, keystrokes had a p99 of 650 ms and healthy nodes were evicted. The rate also fell as the store grew, from 1,090 to 320 documents/s.

The figures here precede [compressed values](compressed-values.md), which also changed the rule of the window.

## The store

A throwaway program wrote contracts of real lengths, and their retained entries, straight into RocksDB. All sizes were a sixteenth of the product's, so its 24,000 documents stand for 384,000.
The table has the CPU per document, and the bytes written per byte of text, in the first and the last quarter of one run each, on busy cores.

| Memtable, base level (MiB) | First quarter | Last quarter |
|---|---|---|
| 16, 256 (before) | 2.35 ms, 4.3 | 4.59 ms, 7.5 |
| 64, 256 | 2.07 ms, 3.6 | 4.36 ms, 6.7 |
| 16, 512 | 2.58 ms, 4.4 | 4.01 ms, 6.8 |
| **64, 512** | 1.58 ms, 2.7 | 3.03 ms, 5.4 |
| 64, 512, levels 4 times apart instead of 10 | 1.43 ms, 2.7 | 3.06 ms, 5.8 |
| 64, 1,024 | 1.47 ms, 2.3 | 2.24 ms, 4.8 |

Neither change gains much alone: level 0 and the base level must be of about one size. The last row was not chosen, because typing also rewrites the base level about every 100 s, and the store was 16% larger.
The cost still grows with each level. RocksDB's blob files would write each content once. They were not built, because erasure, salvage and the reads around bad blocks all work on table files.

## The backlog

| Option | Result |
|---|---|
| A lower limit on unapplied bytes for creations | Not enough, by calculation: 48 requests of 12 ms of CPU on three cores are 190 ms ahead of each keystroke, whatever the store does |
| A fixed number at a time | Not built. Saturated cores need about 2, and 1,000 a second across sites need 25 |
| A window that follows the requests' own delay (chosen) | `ImportQueue`. It also slows down while the store lags, and replicas apply bulk writes at once instead of after 3 s |

An owner does not know its followers' backlog. Importers that wait for their answers slow down with the slowest owner, which covers every node that owns shards.

## Measurements

`bench preload` created 40,000 contracts (1.95 billion characters) with 48 in flight, beside `many-documents --scale 0.03` for 60 s. All processes shared three cores of a busy machine. One run each; only the second had an archiver.

| | Before | After |
|---|---|---|
| Keystroke p99; in the worst 10 s | 653 ms; 911 ms | 103 ms; 120 ms |
| Evictions logged | 12 | 0 |
| Contracts per second | 187 | 222 |
| CPU per contract on each sequencer, typing included | 3.3 ms | 2.7 ms |
| Bytes written per character on each | 5.8 | 4.3 |

Each sequencer stores every contract here, and the gateways need another 2.2 ms. So 1,000 contracts/s per sequencer would take about 8 of its cores (computed), and that target is missed on 4.

## A larger store

Another 100,000 contracts went into that store of 30,000, on three cores that builds and tests also used: 218, 219, 182 and 167 a second in successive 100 s. The machine's load rose meanwhile, so the store's share of that decline is unknown. One sequencer was evicted once.

A script then dropped the table files from the page cache every second, in place of a memory limit. The disk is virtual, so its host may have cached them. One run each:

| Contracts; store | Cold read over HTTP, p50 and p99 | Restart after SIGKILL, without a warm-up | Rebuild of an empty sequencer |
|---|---|---|---|
| 30,000; 0.5 GB | 12.5 and 72 ms | 4.3 s | 57 s for 1.6 GB of values |
| 130,000; 4.6 GB just after the import | 6.6 and 37 ms | 3.6 s | 153 s for 7.1 GB |

Only the rebuild grows, and no faster than the data.
