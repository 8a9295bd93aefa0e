# Review of what the simulator cannot see

## Problem

The simulator replaces sockets, RocksDB, ZooKeeper, threads and the heap. A reader who had written none of the code went through those
adapters, the gateway, the sequencer and the TypeScript SDK, and then sent extreme but valid requests to a local cluster whose gateway had a
1 GiB heap. The machine was shared, at load averages of 40 to 160.

## Findings

| Defect | Found by | Choice |
|---|---|---|
| The gateway relayed a presence `seq` of up to 63 bits, and the TypeScript SDK stops for good on a varint of more than 8 bytes. Any viewer could stop every browser of a document | Reading | Client varints are limited to 53 bits, as the protocol already said |
| After a compaction meets a damaged file, RocksDB refuses every write, including the shard copy that would repair it | Reading, then damaging `.sst` files | The node marks the store and halts; its next start moves the files aside. All 262 documents then verified |
| 64 revocation buckets in one reply can exceed ZooKeeper's 1 MB limit, which fails the session, and again each new one | Reading, then a test | A higher client limit, a byte limit per bucket, and a read of one bucket per revocation |
| 300 concurrent reads of one document of 11 million characters in 400,000 runs made its owner silent for over a second, and then its successor | The cluster | Concurrent reads share a request. The same load then caused no failover, in one run |
| Answers that awaited JSON conversion counted toward no budget | Reading | They use the connection's reservation, which now outlives a closed connection |
| Up to 64 snapshots could arrive past the budget, and stalled readers of large documents blocked every open | Reading | A snapshot that does not fit is dropped and loaded again. Small ones may use twice the budget |
| An HTML export checked its size only at line ends. Two exports of 16 million quotation marks exhausted the heap | The cluster | The check runs every 65,536 characters |

## Wrong guesses

- The 300 reads were meant to exhaust the gateway's heap. The owners failed over first.
- A deeply nested JWT header was expected to overflow a stack. It is refused as invalid.
- A failed journal append was suspected of being retried under its number. The retry takes a new one, after truncating the failed record.

## Large creations

Creating a document of 48 MB silenced its owner in three of four runs. In two measured runs, the sequencers' event loops spent 0.7 to 2.7 s in
the kernel and 0.1 to 0.4 s in user code, so page faults on fresh buffers are the likely cause. Padding `ByteWriter`'s growth, so that a length
prefix does not double a large buffer, showed no gain in one noisy run and was dropped. Splitting large entries into parts would remove the copies.
A later attempt reduced them: [large-creations](large-creations.md).

## Second review: the changes after 0.1.0

Those changes were written in parallel, so another reader went through their interactions. Each defect was found by reading, and has a test that failed before its fix.

| Defect | Choice |
|---|---|
| A staged part and a restore from backup of the same ID could share an apply batch. Restorations were written first, so the part's metadata replaced the restored head, and a restore that reported success left no document | A restore discards pending and stored parts. The result is the same however a replica splits its batches |
| Every read queue of a link counted all its large transfers. History has two slots, so a history request waited for all of 100 large opens | A read holds a slot of its own queue until its last part is sent |
| A request that was repeated after `overloaded` forgot its unknown outcome, so a creator could get 409 for its own document | The same call is repeated |
| After a return to the first gateway, the previous one reports a departure, which can follow the new selection and hide the user for 20 s | A client that receives its own departure announces its selection again. A message that marks a connection as moving would need a new protocol version |

The simulator now creates half of its documents from staged parts, and fails if a creator is told that its own document exists. Uploads of several parts
followed later; see [large-creations](large-creations.md#abandoned-parts).

Suspected, and sound on reading:

- Standby versions use only committed entries, and are tied to the replica's reset count and the document's nonce. Their ropes are immutable.
- A read beside the epoch confirmation fixes its `seq` before the confirmation starts. A prefetched snapshot is served only if it is no older than the subscription's head.
- An edit that a deferred subscription drops is resent, because its connection then counts as a typist's and gets `RESET`.
- The group commit reuses a buffer only after its write has ended.

`EditForwarder` left `ClientSession`, and `RecordOverlay` and `ShardStore` left `DocumentLog`. `duplicates` found only message boilerplate.

Not solved: nothing expires the parts of a creation that is never repeated, and `admin verify` counts them as a document.
