# Scrubbing the store

## Problem

Most contracts are never opened again, and RocksDB never rewrites a settled file of the last level. A bad block there stayed unnoticed until someone ran `admin verify`, so each replica could lose the same document in turn.

## Options

| Option | Result |
|---|---|
| RocksDB's `verifyChecksum` | Not built. It is one call over all files, with no rate, no progress and no key, and the simulator has no such call |
| Periodic compaction | Not built. It writes the whole store, and a compaction that meets a bad block restarts the node |
| Scan the replicas' keys (chosen) | The same read as a repair's, so it finds exactly what a repair can fix, and it runs in the simulator |

`StoreScrubber` reads up to 1 MiB per step, at 4 MiB/s, and hands a damaged shard to `reportCorruption`. That rate covers 2 million contracts of 50 kB on 12 sequencers in 1.7 hours (computed).
Its cursor is stored every 64 MiB, so restarts do not starve the last shards. The reported age counts from the start of the last complete pass, which is an upper bound.

## On real processes

One bit was flipped in a table file of each of two sequencers. Each scrub found its two affected shards 70 to 80 s after the start, and copied them within a second.
The purge of the replaced replicas then compacted the bad block, so **both nodes exited,** as after any compaction of one. I had expected the copy to end the repair. Their next start salvaged the stores, and `admin verify` found all 600 documents intact.

## Salvage without an exit

After a compaction has met a bad block, RocksDB refuses every write for the life of that instance. It has no compaction that skips a block, not even under a range deletion.

| Option | Result |
|---|---|
| Purges that wait for each other | Not built. They would not hold back RocksDB's own compactions |
| `paranoid_checks=false`, and a copy in the background | Not built. By RocksDB's table of severities, a failed flush and a full disk would then no longer fail a write |
| Remove or patch the one file | Not built. `deleteFilesInRanges` omits level 0, and the Java reader hides a file's tombstones, so older values would return |
| Copy while both stores take the writes | Not built. It needs the old store to be writable, so it would be a second mechanism. It would remove the limit below |
| **The refused write makes the copy** (chosen) | `SalvagingStore` runs the start's salvage on the apply thread, and exchanges the stores. The log sees a slow store, which it already handles |

Reads continue meanwhile, and the journal keeps the entries. After 15 s the node hands over its shards, and it stays in every quorum until 256 MiB of entries are unapplied. That is about two minutes at the peak (computed), which a store of tens of gigabytes outlasts.
The refused batch fails instead of being written, because it may extend a change index that the copy has dropped. Snapshots of the old store fail, and their readers start again. If the copy fails, as on a full disk, the node exits as before.

## Limits

- It verifies checksums, and compares no replicas: that remains the job of `admin verify`.
- It reads through the page cache, and skips the retained entries and the change index, whose loss damages no replica. RocksDB checks a file's index and filter when it opens that file.
- The age is 0 in a process's first minute, before the cursor is read.
