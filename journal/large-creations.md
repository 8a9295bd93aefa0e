# Large creations and the event loop

## Problem

A creation of tens of megabytes silenced its owner ([code-review](code-review.md)). Three creations of 48 MB on a local cluster cost each sequencer's
event loop 4.4 to 6.0 s in the kernel and 1.0 to 1.2 s in user code, and the gateway reported a silent sequencer four times. The longest safepoint took 0.37 s.
So the cost is the first touch of fresh memory. By reading, the owner's loop allocated about twenty times the entry's size.

## First attempt: fewer copies

They were made and measured together, on a shared machine at load averages of 30 to 130.

- `NettyLink` copies large output to pooled buffers of 256 KiB as the socket drains, not to one fresh direct buffer.
- `FrameAccumulator` grows toward a large frame's known size, by up to 16 times per step.
- `ByteWriter` pads its growth, so that a length prefix does not double a large buffer.
- The creation's entry is encoded on a background thread.

| Per event loop and creation of 48 MB | Page faults | Kernel time | User time | Reports of silence |
|---|---|---|---|---|
| Before, one run | 8,000 to 24,000 | 1.5 to 2.0 s | 0.33 to 0.41 s | 4 in 3 creations |
| After, three runs | 300 to 440 | 0.1 to 0.9 s | 0.13 to 0.16 s | 1 in 11 creations |

## Wrong guess

Compaction for transparent huge pages was suspected. `compact_stall` stayed at 0.

The owner's loop still copied the entry about ten times, for the log record, the journal and two replicas. Small documents beside three creations of 48 MB had a p99 of 1.9 s in the worst second.

## Second attempt: parts

A `memset` of new memory took 0.6 to 4.9 ms per MB on the test machine, which returns free pages to its host. The same pastes gave a p99 of 234 ms on new processes, and at most 36 ms
in any second when repeated on them. So the aim was that no event loop allocates in proportion to a document.

| Option | Verdict |
|---|---|
| Pass one 48 MB entry by reference | Not enough: followers still receive it in one frame, and heartbeats and other shards wait behind it on the links and in the journal |
| Fragment entries inside the log | Not built: it changes the replication protocol and the journal, and blocks the shard |
| Carry parts in `Restoration` records, which 0.1.0 knows | Not built: a failover midway would leave the ID in the restoring state |
| Stage parts as records of their own, and let entry 1 refer to them | Chosen. Only a new gateway sends parts, and gateways are upgraded last, so no old replica meets one |

- The gateway keeps two parts in flight, and the owner admits 16 unapplied ones, so an upload cannot fill its shard's backlog. The upload's ID is a hash of the content, so a retry overwrites its own parts.
- Contents over 512 KiB go to the gateway in parts, one per turn of the loop. HTTP bodies are collected in chunks, and responses are written in slices.
- A gathering `ByteWriter` keeps values of 64 KiB or more by reference in links and in the group commit. By reading, a paste is copied four times on the owner's loop instead of eleven.
- `ContentScanner` validates without retaining components. With the 90,000 components of a 10-million-character contract alive, collector threads took 2.4 s in a 10 s profile.
- Old journal files are deleted off the journal's thread, where they took 50 ms per node after an upload.

These changes were measured only together; [performance](performance-0.1.0.md#large-documents-long-histories-and-moves) has the table. The worst second beside the creations fell from 1,905 ms to 84, 223 and 324 ms.

## Abandoned parts

The parts of a creation that failed, for example with its gateway, stayed until a document with that ID was created. `admin verify` counted the ID as a
document, and `admin restore` refused the cluster because of it. The suspicion that parts outlive a deletion was wrong: the creation and the deletion each remove them.

| Option | Verdict |
|---|---|
| Each replica drops old parts by its own clock | Not built: replicas would differ, and one could drop a part of a creation that commits |
| The gateway cancels its upload | Not built: a crashed gateway cannot, and two uploads of one content share their parts |
| `DELETE` of the absent ID removes them | Not built: it would abort a creation in progress, and nobody deletes a document that was never created |
| The owner scans all documents | Not built: one seek per stored document |
| **A stored index of unfinished IDs, and an expiry record that the owner appends** | Chosen |

- The index holds the log index of each ID's latest part. The owner notes its commit index, waits 5 minutes on its monotonic clock, and expires the IDs at or below it. That
  needs no wall clock and one number per shard. The cost is that an owner change starts the wait again.
- An expiry only follows parts, which 0.1.0 never meets. Admin commands read a shard from behind the index, so the backup format is unchanged.
- A completion validates its parts off the event loop. An expiry that is appended meanwhile would leave entry 1 without content, so the owner checks for one before it appends the creation.
- Owners now join parts until the content is complete, whatever their size, so the simulator can split 30 bytes into five parts.

| Rule removed | A failing seed among the first 1,000 |
|---|---|
| The completion's check for a later expiry | 54: the creation used a discarded part |
| Reads honor an unapplied expiry | 23: the same |
| No expiry after a part that arrived during the sweep's read | 73: an early expiry |
| A creation leaves the index | 1: an expiry after the creation |
| The sweep | 1: parts remain |

## Not solved

The gateway's parser and the owner's validation still allocate whole-document arrays on other threads. Safepoints that normally take a few milliseconds then took up to 340 ms, presumably because G1 zeroes
such an array without polling. [Fair shares](fair-shares.md#large-arrays) later removed those arrays. Snapshots are still single values, and an edit is one entry.
