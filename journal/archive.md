# The archive

## Problem

Backups were full copies. Extrapolated from 143,734 contracts to 2 million, a lost cluster lost one to two hours of typing, and its restore took another hour.
The targets were a lag of 10 s, under 10% of the sequencers' CPU, and a restore ten times as fast. The first two are met. **The restore was only about 1.2 times as fast,** until [values were compressed once](compressed-values.md).

## Decisions

The rejected options in this table were not built.

| Question | Rejected | Chosen |
|---|---|---|
| How to read the log | The archiver as a learner: it would enter the commit path and the shard records | One request per sequencer every 2 s. The event loop copies references to the unapplied entries, and a read thread adds the retained ones. The log needed no change |
| Two archivers | A lease in the coordinators: editing continues without them, so archiving must. Conditional writes: not every S3 server has them | No exclusion. Keys are unique and entries are committed, so duplicates agree. A `head` object only keeps the second archiver idle |
| Where to replay | In the new cluster: every edit would be committed again, under the old shard count | In the command, with the replicas' own applier on one document at a time. It needs no code per kind of record, and the cluster receives only final values |
| Deletions after the restored time | Reading all later segments: a week of them, and a gap in the log hides a deletion | Each base copy repeats the heads of deleted and frozen documents in a small file. A restore reads the newest of those, and the segments after it |
| Reuse between base copies | Content-defined files: with 1% of the documents changed, a third of the files of 40 documents still change (calculated) | Whole shards that have no new entry, after a check of their files. A busy cluster therefore reuses little |
| Compression | gzip, as before | Zstandard at level 1, whose checksum also covers segments |

A base copy keeps the parts of unfinished creations and restores, which a backup used to drop or refuse, because the log after it may complete them.
After a bad block, the ranges of one shard come from replicas at different positions, so the manifest has an index for each range.

`ArchiveScheduleTest` runs two archivers through random pauses within writes, writes that fail or land late, expired logs and forced recoveries, against a model of every document at every time.

## Lag

All processes of each run shared 4 cores of a machine that was busy with other work. Each row is one run.

| Situation | Lag |
|---|---|
| 4,700 edits/s on 200,000 contracts; a sequencer paused for 8 s, and another killed | Under 5 s |
| The same; the active archiver killed, with a standby | Under 8 s |
| A sequencer drained, or the only coordinator killed, at about 300 edits/s | Under 4 s |
| S3Proxy paused for 16 s, or killed and restarted; a limit on file size that fails every segment for 14 s | The outage, and under 2 s within 2 s of its end |
| An import of 22 MB/s on saturated cores, with serial rounds of 4 MiB per sequencer | A steady 11 s |
| The same import, with 8 MiB and the next poll during each write | 1 to 5 s, with peaks of 10 to 15 s while the sequencers' stores stalled and evicted each other. The import had slowed to 15 MB/s by then, so the gain is not isolated |
| The archiver paused for 150 s of that import | The retained logs had expired. New base copies took up to 5 minutes, and the lag and `admin status` showed it |

## Cost

During `bench many-documents`, the archiver was alternately running and stopped, for 12 s each. The sequencers took 17.9, 16.9, 18.1 and 18.1 CPU seconds with it, and 17.6, 17.6, 19.2 and 16.2 without.
The cores were saturated, at 4,000 to 8,000 keystrokes/s, so this shows only that the cost is within the noise. The archiver itself took 0.01 cores, against the sequencers' 1.52, and 4% as much as they did during the import.
Idle, it takes 0.015 cores and 130 MB. Its start takes about 5 CPU seconds.

## Restore speed

The guess was that one commit per document limited the restore. That holds only with few threads or distant replicas. On loopback the limit is the sequencers' CPU: each replica journals every byte,
writes it to RocksDB twice (as a value and as a retained entry), and compacts both.

A backup of 12,000 contracts (583 million characters) from release 0.4.0, restored alternately, with all processes on 4 busy cores:

| | Seconds | CPU seconds of the three sequencers |
|---|---|---|
| 0.4.0 with `--threads 64 --max-rate 1000` | 34.2, 36.8, 32.7 | 88, 83, 90 |
| Batches of 1 MiB, default options | 27.4, 29.4, 24.5 | 64, 80, 75 |

The second row includes the larger memtables of [imports](imports.md).

### Ingesting table files: rejected

Commit "Ingest a restore's values as table files" kept the log, and made each replica write an apply batch's restored documents as a table file for the last level. "Remove the ingestion of a restore's values" removed it.
With 23,657 contracts, one run each:

| | Seconds | CPU seconds of the three sequencers | Of one: compaction, apply thread, flush |
|---|---|---|---|
| Memtable | 57, 61 | 167, 169 | 18, 8, 8 |
| Ingestion from 512 KiB | 112 | 341 | |
| Ingestion of every batch | 106 | 321 | 43, 16, 4 |

Compaction was meant to vanish, and more than doubled. The likely cause, which was not confirmed: once a flushed file holds any document key, it spans all earlier shards. Later tables then fit no deep level, enter level 0,
and every ten of them rewrite the last level. Even without any compaction, the other threads took 46 CPU seconds per replica, against 56 in all for the memtable.

Ten times needs the bytes out of the log: the command builds each shard's tables once, every replica ingests them, and the log carries only a marker. That was not built. A replica that is copied,
repaired or replaced between its ingestion and the marker must not end without the documents, which needs changes to shard copies and a model check.

### Refused batches

A full backlog refuses a batch only after receiving it, so 1,800 to 2,050 MiB were sent for 1,150. A retry now offers one part first. The run below sent 13,200 MiB for about 9,700.

## The loss of every node

200,000 contracts (9.8 billion characters, from paragraphs of eight real ones) were imported over HTTP while the archiver ran. Then 1,000 typists and 200 HTTP editors ran through the faults above, every process was killed, and the disks were deleted.

| | |
|---|---|
| Archive | 2.7 GB, including superseded base copies |
| Restore into a new cluster of three sequencers | 200,500 documents in 412 s: 490 a second, or 23 MiB/s |
| CPU | 1,400 s on the sequencers, which is 2.3 ms per contract and replica, and 103 s in the command |
| The HTTP editors' 200 documents, with 69,052 acknowledged edits | Each was a prefix. 119 edits were missing, of which the oldest was acknowledged 0.23 s before the kill |
| 1,006 unedited contracts | Equal |
| One document from that archive | 8.5 s |

The new cluster logged evictions and stalled disks meanwhile, and the restore continued through them. A smaller run from S3Proxy lacked the last 1.7 s.
By that CPU, 2 million contracts in 20 minutes need about 12 sequencer cores in all. That is computed: no run had over 4 cores, and compaction costs more in a larger store.

## The archiver's compiler

The archiver first had only the quick compiler, on the guess that its work on each byte is copying and native compression. That held on loopback without TLS.
On real machines, an import of about 2,400 contracts a second left it behind the sequencers' retained log, because AES-GCM and SHA-256 have intrinsics only in the optimizing compiler.
During that import, on 2 cores with mutual TLS and S3, it moved 56 MB/s on 1.07 cores with the quick compiler, and then 86 MB/s on 0.64 with both (one run each, of 90 and 70 s).
