# Generations after a recovery

## Problem

Two paths could still apply an edit to other content than its author saw. A forced recovery from a minority of the coordinators can undo a replica move
and so reuse numbers, but changed no generation. An HTTP caller that omitted `?generation=` got no check at all. Rejected options were not built.

## Recovery of the coordinators

| Option | Verdict |
|---|---|
| The command rewrites the shard records once the quorum is back | A sequencer can serve the old records under the old generation meanwhile, and for good if the command is interrupted |
| A new cluster ID | Every disk is bound to the ID |
| **The newest survivor rewrites its stopped database, before any blank member may vote** | Chosen. It is one atomic snapshot, which the other members copy |

Only one survivor may rewrite: two could reach the same zxid with different contents. The rewrite raises epochs and record versions by 2^20, because running
sequencers know the lost, higher ones and would ignore the record. They now adopt it without a restart. A recovery from a majority changes no generation: it
loses nothing unless a second disk is old, which is also the condition of an unforced cold start.

## HTTP requests without a generation

| Option | Verdict |
|---|---|
| Always require it | Breaks every existing program |
| Require it for a day after the recovery | A caller can hold a `seq` for longer, and the rule would depend on clocks |
| Accept a `baseSeq` up to the last entry that survived | Needs a stored number per document, and the caller is refused anyway from its second edit |
| **Require it for changes to a document that is older than its shard's latest recovery** | Chosen |

This needs no new stored state. A restore sets `recoveryEpoch` as a forced recovery does, and half of a new document's nonce is a hash of the cluster ID and that epoch.
A nonce from 0.1.0 is random, so it counts as older than any recovery. The cost is that programs without the parameter stop writing to recovered documents until they are changed.

Not solved: a document that was lost entirely leaves no trace, so one that is created again under its ID cannot be told from a new one.
