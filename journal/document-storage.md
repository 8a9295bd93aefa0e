# Storing history and snapshots

## Problem

Every replica keeps every edit. An encoded entry carries its user, client ID and time, so the 259,778 keystrokes of
Martin Kleppmann's paper-editing trace (CC BY 4.0) take 63.6 bytes each as sent. The aim is 15 on disk, snapshots
included. Opening a document must not get slower as its history grows, and after a failover thousands of documents load
at once.

## History

A chunk holds what one apply adds to one document, up to 512 entries. Authors are a per-chunk dictionary, `clientSeq` is
implied, and times and keystroke positions are differences. The key holds the chunk's *last* `seq`, so one forward seek finds
any entry.

The concern was slow typists, whose chunks hold a few entries each and repeat the key and the author. The alternative, to
read the previous chunk and extend it, adds a read and a rewrite to every apply. It was not built, because block
compression turned out to remove most of the repetition. The trace through `DocumentApplier` into RocksDB, with one author,
synthetic times (40 to 360 ms apart) and a full compaction:

| Entries per apply | History before compression | Snapshots before compression | SST files | Apply time per entry |
|---|---|---|---|---|
| 1 | 85.4 B | 3.8 B | **13.8 B** | 20 µs |
| 3 | 32.9 B | 3.8 B | 8.4 B | 6.2 µs |
| 10 | 14.5 B | 3.8 B | 8.1 B | 2.8 µs |
| 25 | 9.8 B | 3.8 B | 6.7 B | 2.3 µs |
| 1,000 | 6.8 B | 3.8 B | **5.8 B** | 1.4 µs |

Times are from one run on a busy shared machine (JDK 17), and include the RocksDB write and building snapshots.

## Snapshots

One interval cannot serve both aims. These two rows are arithmetic for a 50,000-character document, not measurements:

| One snapshot per | Disk per keystroke | Entries replayed when 2,300 documents load |
|---|---|---|
| size / 4 edits | 4 B | 14 million |
| size / 32 edits | 32 B | 1.8 million |

So there are two tiers. The latest snapshot is replaced about every size / 30 edits, and every eighth is retained for past
versions. Entry 1 serves as the first snapshot, so a document that is never edited is stored once. On the trace (105,000
characters at the end), loading the latest version took 0.6 to 4.1 ms, and the slowest of 87 past versions 14 to 64 ms.

The first version weighed an entry only by its bytes. A review found the cliff in that: formatting the whole document
takes a dozen bytes, but replays in time proportional to the document. The formatted length now counts too.

## Unreadable documents

A checksum failure in the store is local damage, so the replica is discarded and copied from a peer. A value that passes its
checksum but does not decode may be identical on every replica. Discarding replicas for it would take the whole shard
down, so reads of that one document fail instead, and the applier skips its snapshot.
