# The cost of an edit at its owner

## Problem

100,000 edits/s over 7,000 documents on four cores leaves 40 µs per edit for three sequencers and a gateway. In a profile of
`bench many-documents`, the rope was a third of the owner's time in `handleSubmit`, and the collector's threads used almost as much CPU as
the whole event loop. The machine was too busy to compare latencies (load average 45 to 85 on 32 cores).

## Method

One thread drives a `SequencerNode` with a stub log and virtual time: 2,333 generated contracts of 50,000 characters, two
typists each, 33,000 edits/s, 10% backspaces and 3% formatting. Figures are CPU time per edit on JDK 17 with G1, a 1.5 GB
heap and a 10 ms pause goal. The variants of one table ran at the same time, once each. Repeats differ by up to 25% with the machine's load.

| Variant | Submit | Commit and timers | Collector threads | Allocation |
|---|---|---|---|---|
| First version | 8.9 µs | 1.5 µs | 17.1 µs | 6.0 kB |
| `BufferedDocument` alone | 5.3 µs | 1.2 µs | 12.3 µs | 2.1 kB |
| `-XX:G1RSetUpdatingPauseTimePercent=90` alone | 9.1 µs | 1.3 µs | 5.1 µs | 6.0 kB |
| Both | 5.4 µs | 1.1 µs | 2.9 µs | 2.1 kB |

Applying costs each replica a further 0.7 µs, and its RocksDB write 0.3 µs. No snapshot fell due in these runs.

## Findings

**Most of the cost was G1's concurrent refinement**, which was not the guess; transformation was, and it is negligible here. Each
edit stores a few young objects into its document's old objects. With a 10 ms pause goal G1 allows 1 ms of card scanning
per pause, so it refines each card at once, and the next keystroke dirties it again. Letting cards wait for the pause did not
lengthen pauses measurably (17 to 18 ms in all four variants). On JDK 25 the flag takes the collector from 6.8 to 3.1 µs.

**A keystroke copied a rope leaf** of up to 2 kB and its path, and the copy survived the next collection.
`BufferedDocument` collects up to four runs of typing in a primitive array, and inserts each as one edit. Replays use it too.

**The rest is cache misses** along about 30 dependent loads from subscription to client state. An open-addressing
subscription map, and not touching the recent entries for an edit at the head, took submit from 6.7 to 5.9 µs.

## Not adopted

| Option | Result |
|---|---|
| `-XX:-G1UseAdaptiveConcRefinement` with a large green zone | The same gain, but it depends on flags that newer JDKs removed |
| Parallel collector, 300 MB young generation | Collector 2.7 µs on the first version, but its full collections stop the world |
| `-XX:MaxTenuringThreshold=1` | No change |
| `-XX:+UseTransparentHugePages` | Submit 5.9 to 4.7 µs. The flag is specific to Linux, so it is left to `LATTICE_JAVA_OPTS` |

## Time slices of a hot document

A document yields the event loop after a fixed estimated cost. In a profile of an overloaded room of 1,000 typists, 60% of
the sequencing ran after such a yield. The estimate charged a pipelined keystroke 8 units for each entry that it was behind, so at
4,096 behind a slice held two edits. Steps between keystrokes now count 2. The effect on latency was not measured.
