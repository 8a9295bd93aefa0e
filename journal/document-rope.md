# The document rope and its limits

## Problem

An edit must cost about the same at any document size, fail without changing anything, and leave a snapshot that a background
thread can encode while editing continues. Checksums are needed whenever typing pauses.

## Choice

An immutable AVL tree with leaves of 256 to 1,024 code units: a `String` and an array of attribute runs. An edit copies one path.
Atomic failure and O(1) snapshots then need no code: the new root is simply not installed, and the old one is shared. Each node
caches its checksum on first use. A mutable tree would allocate less, but needs an undo path and copying for snapshots; I did not build one.

One keystroke at a random position, with validation, in a document with one bold word on each 100-character line (`DeltaBenchmark`; median
thread CPU time with the serial collector; OpenJDK 17, AMD EPYC at a load average of about 75):

| | 10,000 characters | 10 million characters |
|---|---|---|
| Edit | 0.56 µs | 2.8 µs |
| Edit and checksum | 2.1 µs | 5.5 µs |
| Allocated per edit (JMH) | 1.9 kB | 3.3 kB |

A freshly loaded document of 10 million Latin-1 characters takes 1.16 bytes per character without formatting, and 1.33 with the formatting
above. Only leaves that contain other characters use two bytes for each.

## Bounding formatting

The length limit does not bound a document's size. One edit of 2 kB can put a 2,048-character link on a range whose characters
alternate between bold and plain, and the snapshot repeats that link in every run: 32 GB at 16 million characters. Each node therefore
also sums *format bytes*, limited to 8,000,000 per document and per edit. A run that spans two leaves counts once, so a document
rebuilt from a snapshot has the same sum. With 3 bytes for each code unit, any valid document encodes within 56 MB.

`Attributes` holds only values of the schema, as 4 bits per key plus the link. It is interned in a fixed table of 4,096 slots,
because a map of all sets seen would grow with every distinct link.

Limits apply to new edits only. `applyAccepted` skips them: a client's copy, with its pending edits, can exceed a limit when a
concurrent entry arrives, and must still follow the log until the owner rejects its edit.
