# Large creations and the event loop

## Problem

A creation of tens of megabytes silenced its owner ([code-review](code-review.md)). Three creations of 48 MB on a local cluster cost each sequencer's
event loop 4.4 to 6.0 s in the kernel and 1.0 to 1.2 s in user code, and the gateway reported a silent sequencer four times. The longest safepoint took 0.37 s.
So the cost is the first touch of fresh memory. By reading, the owner's loop allocated about twenty times the entry's size.

## Changes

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

## Not solved

The owner's loop still copies the entry about ten times, for the log record, the journal and two replicas, and the kernel time per fresh page varies
several-fold. The limit in docs/guarantees.md therefore stands, and `LocalClusterTest` still accepts a repeated creation. Splitting large entries into parts would end it.
