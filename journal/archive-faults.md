# The archive under faults of its store, clocks and network

## Problem

Testers of 0.5.0 found that one failed read or a clock step deleted intact history, and that restores succeeded with the wrong state. The random test of that release only failed writes, and compared only text.

`ArchiveScheduleTest` now fails, truncates, delays and repeats every kind of call, steps the archivers' clocks, and compares names, comments and conflicts. Ported to 0.5.0, it fails for all 60 seeds. It was written together with the fixes, not before them.
Its earlier nondeterminism had two candidates, and both are removed: random IDs in keys, and a task that could start after another had failed.

Rejected options were not built, unless a figure is given.

## Expiry

Expiry used to delete whatever no manifest named, so every omission was a deletion. Stopping at the first reported problem would not have been enough, because a failed `stat` reported none.

It now needs positive evidence: for every shard, a copy from before the horizon whose files it has verified. Only keys that precede all of those expire. That costs one read of a base copy per day, and one after a takeover that has something to delete.
If a shard has no intact copy from before the horizon, nothing expires until its new copy has passed the horizon. That can postpone erasure by one retention period, under an alert.

A lost segment after the time of a restore may hold a deletion. Refusing every such restore would also refuse the time that the command itself offers. So each segment and the head name the last earlier segment with a deletion, hold, freeze or revocation, and only the loss of such a one needs `--allow-incomplete`.

## Time

| Option | Result |
|---|---|
| A new kind of record that wraps another with its time | It needs a feature level, so an upgraded cluster would stay wrong until that is raised |
| The owner keeps the times in memory | A failover loses them |
| 8 bytes after a record's fields | Chosen. Release 0.5.0 ignores them. A conflict report of level 4 reads to its end, and stays undated. Edits are unchanged |

Each answer to the archiver has the owner's time. Cursors take the lower of that and the median, and base copies an upper bound. The wall clock only breaks ties.

My first version let a restore choose a base copy that a backward step of every clock had dated too early. A directed test found that; the random one steps only the archivers' clocks.

## The active role

There is still no lock, for [the same reasons](archive.md#decisions). Judging progress by the head's complete time was rejected: an unserved shard or a first base copy stops that for both archivers, and they would replace each other without end.
The standby instead asks the owners each second, for no entries, and takes over once it has reached more shards or coordinators than the head reports for 3 s. The timeouts grow by four times its own read of the head.

## Imports

Faster archiving cannot give a bound, since the destination may be slow. Stopping creations once the lag is visible is too late: 2 s of an import at ten times the destination's rate are 20 s of lag.
So each read grants bytes: what the archiver has stored in the last second, at least 2 MiB, or three quarters of the answer during a backlog. Outside an import it grants 8 MiB, so that a user's large document does not wait. During one, the archiver reads every 250 ms.

Eight callers created documents of 200 kB, with all processes on 3 cores of a busy machine. Each figure is one run.

| Destination | Release | Largest lag | Import, MB/s | An HTTP edit, median and slowest ms |
|---|---|---|---|---|
| S3 mock, segments at 2 MB/s, for 30 s | 0.5.0 | 26 s | 5.6 | 131, 599 |
| | Now | 9.0 s | 1.6 | 35, 731 |
| A directory, for 25 s | 0.5.0 | 3.1 s | 11.6 | 77, 427 |
| | Now | 2.4 s | 10.3 | 80, 366 |

Below about 2 MB/s for three sequencers, the initial credit alone can exceed 10 s. The import of 2 million contracts was not repeated.
