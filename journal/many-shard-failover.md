# A failover with 8,192 shards

## Problem

The kill of one of three sequencers paused edits for 1.3 to 1.9 s, against a target of 0.5. I expected ZooKeeper's writes to be the limit. The profile was flat instead: in the first second, each
coordinator took 0.4 s of CPU, placement 0.24, each sequencer's event loop 0.35 and its compiler as much, all on four cores. The 33 edited shards were among 2,731, and each of their ten steps queued behind the others'.

## Changes

| Change | Reason |
|---|---|
| Shards without an edit for a minute are claimed in groups of 128 per tick, the second group after 300 ms | The edited shards go first. With 256 shards nothing changes |
| A session sends small reads and writes in batches of up to 64, once four requests are in flight | A failover makes about eight requests per shard. A batch of writes with a conflict is repeated write by write |
| A changed lease set reviews only the shards that it changes | Each tick of a failover reviewed all 8,192, and reviews were 45% of the event loop |
| Placement lists the possible handovers once per round | It listed them for each of eight handovers, which was two thirds of its time |

## Measurements

Three sequencers, 1,000 keystrokes/s in 100 documents, mutual TLS and no warm-up. All processes shared four cores of a machine with a load average of 50 to 100, so **these runs do not separate the changes.**

| Build | Longest pause, ms |
|---|---|
| Before | 1,638 with a profiler; 865 |
| Groups of 256 without the delay, batches and placement | 1,372; 1,434; 1,295 |
| All four | 870; 1,464; 1,050; 712; **8,438** |

In the first four of those runs, the failover's first second had a p99 of 515 to 1,162 ms, against 1,121 to 1,270 with groups of 256. The later waits are those of cores that the idle shards saturate.
In the run of 8.4 s the sequencers were nearly idle, and it had a stall of 1.7 s before the kill. I suspect the shared disk, but kept neither its logs nor its disk probe. Three more runs timed out on the overloaded machine.
**The target is not met on four shared cores,** and no run had cores of its own for each node.

**Cost.** The last idle shard of 2,731 is claimed after 2.3 s, and an open of its documents waits that long. With nine sequencers that is 0.9 s (computed).
