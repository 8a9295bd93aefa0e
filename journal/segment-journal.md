# The journal: RocksDB or segment files

**Problem.** Every group commit is one fsync on each of three replicas, up to 500 times a second. In a hot room that is the
largest fixed cost of a keystroke, and its latency is on the critical path.

**Options.** Both store one record per group commit, behind the `Journal` interface.

- *RocksDB*, a database of its own with one key per record and `sync=true`. This is what the `baseline` commit runs
  (`KeyValueJournal`). Its write-ahead file grows, so each sync also commits file system metadata.
- *Segment files* of 8 MiB that a background thread fills with zeros beforehand. An append is one `pwrite` and one `fdatasync`.

2,000 appends after 500 of warm-up, one thread, three alternating runs, ext4 on a virtual disk, JDK 17:

| Record | Journal | p50, µs | p99, µs | Thread CPU per append, µs |
|---|---|---|---|---|
| 200 bytes | RocksDB | 268–293 | 724–805 | 132–148 |
| 200 bytes | Segments | 174–184 | 371–480 | 77–85 |
| 8,000 bytes | RocksDB | 481–614 | 790–965 | 232–295 |
| 8,000 bytes | Segments | 205–228 | 464–498 | 96–103 |

The thread CPU leaves out the zero filling, and RocksDB's flushes and compactions of records that are about to be discarded.

**Choice.** Segment files. RocksDB still holds everything that is kept: history, snapshots and deduplication rows.

**Not tried.** Recycling old segments would halve the bytes written, but leaves deleted documents' text in the files. `O_DIRECT` needs
padding, and a second code path for file systems without it.

**Torn write or corruption.** An invalid record counts as a torn write only in the last file and with no valid record after it. Damage to the very last
record cannot be told from a torn write; the replica's write counter is then behind its crash marker, so it starts unverified.

**End to end,** against `baseline` on `./lattice bench hot-room --duration 15s`, three alternating runs: 3.72 to 3.94 µs of server CPU per delivery against
3.99 to 4.34, with p99 unchanged at 19 to 21 ms. The p99 of the first 5 s after a start rose from 81–110 ms to 131–161 ms; the cause was not isolated.
