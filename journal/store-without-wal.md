# RocksDB without its write-ahead log

## Problem

The log needs one thing of its store after a crash: a prefix of the writes, with every synced one. The simulator's store gives that by construction, and RocksDB did not. With
`TolerateCorruptedTailRecords`, a sequencer killed during a memtable flush restarted with a gap in a history. A zeroed page at the end of a WAL made the open fail, and the node then moved its
intact journal aside too; on two nodes, every shard stayed unserved.

## Test

`PowerLossStore` pauses RocksDB's background threads, so that flushes start and finish at seeded writes. A crash copies the directory and treats each file's unsynced bytes on its own: kept,
cut between writes, cut anywhere, or zeroed in random sectors. That includes a flush's table and its manifest record. `StorePowerLossTest` checks the prefix. `PowerLossTest` runs three logs on it
and on the real journal, whose last record is torn as well. The test infers what is unsynced from RocksDB's calls; it does not intercept system calls, and it does not lose directory entries.

## Options

| Option | Result |
|---|---|
| `TolerateCorruptedTailRecords` | All 6 tests failed: 5 at the open, 1 with a committed entry missing |
| `PointInTimeRecovery` | Passed the cluster test's 48 rounds, but not the prefix test: crash 30 |
| The same with `track_and_verify_wals` | A hole at crash 164: write 80 was missing, and 81 to 83 were there |
| Sync every write | Not built. Up to 85 more fsyncs a second beside the journal's, and a zeroed header in synced bytes would still be skipped |
| No WAL; a sync flushes the memtables (chosen) | No hole in 1,000 crashes |

I expected the second option to be enough, and then the third. The hole in the third was one write whose header was zeroed, which RocksDB's reader takes for preallocated space and skips.
The journal already is a write-ahead log, so RocksDB's added only a second copy and these failures.

**The manifest tears too.** With the WAL gone, a run failed at the open. RocksDB accepts a last manifest record that is cut short, but not one that lacks a sector. `ManifestRepair`
truncates it, if the damage is within the last 8 KiB. That is safe even for real damage: the result is an earlier state or a missing table, and both are detected.

**Lost synced writes** are detected as before, by a journal that no longer connects to the stored position. A store that cannot be opened is now moved aside alone, so its replicas keep their
promises and know what they have lost.

## Cost

A process crash now loses the memtables, up to one checkpoint interval of applies, which the journal supplies again; the simulator drops them at every kill. A clean shutdown flushes. Each shard copy ends with a
flush: 255 synced writes of 100 kB took 2.3 and 3.6 s, against 0.8 and 1.0 s with the WAL, on a 400 MB store and a heavily loaded machine. Bulk writing showed no difference above the noise (4.3 and 7.1 s against
4.5 and 8.9 s). The effect on a cluster at peak load was not measured.

## I/O errors

After one `EIO` RocksDB refuses every write until it is reopened, and the node stayed up without working. Reopening under concurrent readers and snapshots would be a second recovery path, and failing
`/healthz` helps only where something probes it. The process now exits, and its supervisor's restart is the tested path. A full disk is the exception, because RocksDB resumes by itself: on a full tmpfs, writes
succeeded 3 s after space was freed. An `EIO` injected with `strace` raised the exit exception, and the store then reopened.
