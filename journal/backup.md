# Backup, restore and verification

## Problem

A backup must hold every acknowledged edit without pausing editors. Replicas of one shard store different bytes, because each cuts
history chunks and snapshots where its own apply batches end, and under load no two are at the same log position. Named versions, freezes and
deletion were being written at the same time, so the set of stored keys was not known.

Only the chosen options were built. The others were rejected on paper, and have no figures. [archive.md](archive.md) has the later format and restore.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| What to copy | A RocksDB checkpoint per node: three copies, and tied to the placement. The HTTP history: loses edit IDs, and needs a change for each new feature | A document's stored keys without their shard prefix, from a store snapshot on the owner. Names, freezes and tombstones then needed no backup code |
| When a snapshot is new enough | A barrier per shard: the 3 s apply interval, times 256 | Read every shard's confirmed commit index first, then retry each snapshot until it has applied that index. The waits overlap |
| How to restore | Writing the stores offline: a second write path, on every machine | A `Restoration` log record, so replication and failover need nothing new |
| How to keep users out meanwhile | Restore in place of `admin init`, with a cluster-wide flag: a local cluster is already initialized | A marker per document until its last part is applied. Otherwise a concurrent creation would put entry 1 on top of restored history, on every replica |
| Comparing replicas under load | Digests up to the lowest head: they miss names and closed client IDs, which change without a `seq` | The command fetches the retained log between the replicas' positions and applies it to its own copies, so the comparison is exact |
| Where to verify | On the sequencers: less traffic, but their CPU | In the command. Sequencers only read 256 KiB pages |

## A history of any size

The commands held one document's values in memory, and the file had one array per document. An editor who stored 4,500 conflicts of 500 kB overflowed that array at 2 GiB,
and with it the whole cluster's backup. Edits can make a history as large.

| Option | Result |
|---|---|
| Spill to a temporary file in all three commands | Not built. The keys stay in memory, and a backup would need twice the disk |
| **Chosen for `backup` and `restore`:** one record per value, in the same framing | One streaming reader serves both formats. A restore reads each file twice, because the nonce that makes it repeatable follows the history |
| **Chosen for `verify`:** values beyond 8 MiB go to a temporary file | The audit needs random access: a creation's parts sort after the history that refers to them |

`BackupTest` moves 128 MiB of history through all three with a heap of 64 MiB.

## Generations

The generation already mixed in the cluster ID, which covers a restore. A forced recovery reuses numbers within one cluster, and changed nothing. The
shard record now keeps the epoch of the latest forced claim. The same compare-and-set that permits the loss writes it, so no owner can serve
without it. The takeover used to infer "forced" from an operator's record at `epoch - 1`; it now reads this field, so it cannot lose entries under
an unchanged generation.

HTTP edits and freezes name only a `seq`, so they had the same hazard. They now take an optional `?generation=`. [generations.md](generations.md) covers callers
that omit it, and a forced recovery of the coordinators.

## Revocation quotas

One document's admin could fill the revocation table for everybody. A quota per document alone would not stop the admin of many, and buckets keyed by requester would
block whoever shares one (neither was built). Each revocation now stores its requester, and a bucket checks quotas per requester, per document and for all such requesters. Checking them
within the bucket keeps a revocation one compare-and-set. The cost is that an uneven hash refuses the first one at about 1,000 of a nominal 2,500 (calculated, for UUIDs).

## Figures

One run on a local cluster with default options, on 32 cores shared with other work at a load average near 100. It held 10,013 documents, about 530 MiB of stored values.

| Command | Time | Note |
|---|---|---|
| `backup` | 45 s | 128 MB of files; the first part overlapped a hot room |
| `restore --threads 64` | 44 s | |
| `verify` | 75 s | Reads three replicas |

The hot room's p99 was 5.9 s without a backup and 1.1 s during one, and both runs passed the checker. The machine's other load dominated both, so the cost
of a backup to editors is not measured. When no command runs, the only additions are one point read when an owner opens a document, and two map
lookups per token check.

## What went wrong

- The first test of an interrupted restore looked only at the first document of a shard, and never saw the half-written one. It now polls `admin verify`.
- The revocation table was sized against ZooKeeper's 1 MB limit per record. The limit also applies to a batched read of 64 records, which a review found.
- `nginx.conf` retried on 503 with the default `max_fails=1`. One unserved document would have marked every gateway as down. This was found by reading, not by a test.

## A restored cluster under faults

One run on one machine with a load average of about 55, with three coordinators, three sequencers and two gateways:

| Step | Result |
|---|---|
| Back up 16 shards while 60 documents receive 4,362 HTTP edits, and restore into 8 shards | Each document equals an acknowledged version, no older than the backup's start |
| Freeze 20 documents, and edit the other 40 until the end | 13,125 edits, each with the next number |
| Replace a sequencer by an empty one | It became ready |
| `bench hot-room` for 30 s; kill its owner, and restart it after 6 s | Every promise held; 52,346 entries, p99 156 ms, maximum 448 ms |
| Read every document | Equal to what was acknowledged; the frozen ones refuse edits |
| `admin verify`, which compares the replicas | 61 documents, 0 problems |
