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
| Require it for changes to a document that is older than its shard's latest recovery | Built first, then replaced: see below |
| **Require it for changes to every document of a shard that was ever recovered** | Chosen |

This needs no new stored state, because a restore sets `recoveryEpoch` as a forced recovery does. The cost is that programs without the parameter stop writing to
recovered shards until they are changed.

The first version exempted newer documents, which it recognized by a hash of the cluster ID and the recovery epoch in the low half of the nonce. It had two defects:

- A document that was lost entirely leaves no trace, so one that was created again under its ID counted as new. A caller without the parameter could edit, name or freeze it
  at a `seq` of the lost one. WebSocket clients were safe, because they always send their generation.
- The snapshot interval is varied by the nonce's low byte, which that hash made equal for all documents. Found by reading; its cost was not measured.

The exemption gained little: a program that fails on every recovered document has to pass the parameter anyway.

Not solved: an empty cluster that replaces a lost one without a restore knows of no earlier document. Only callers that pass a generation are refused there.
