# Draining a sequencer of a cell

## Problem

`admin drain` of one sequencer emptied its whole cell of three and doubled the other cell's load. `HomeCells` counted only active
sequencers, and dropped a cell with fewer than three, so every shard of that cell got another home. The placement model shows it, with 64 shards:

| Instruction | Replicas on the node | Moves before | Moves now |
|---|---|---|---|
| Drain or remove one of a cell of three | 32 | 96 | 32 |
| Drain one of a cell of four | 27 | 37 | 27 |
| Remove one of three, then start its successor | 32 | 192 | 64 |

The second row shows that the threshold was only half of the cause. Any change of a cell's size changes the quotas, and a drain is temporary.

## Options

| Option | Result |
|---|---|
| Keep cells of one or two, with a quota for their size | By the quotas, a fifth of the cell's shards still leave with all three replicas. Not built |
| Count every node that was ever registered | Each replacement enlarges its cell for good, because node records are never deleted. Not built |
| Store each shard's home | One more table and its migration, for the same moves. Not built |
| Count drained nodes, and let removals reduce a cell to three at the least | Chosen. It needs no state |

A removal from a cell of four or five still moves whole shards to other cells. That is deliberate: the node is not coming back, and the
three that remain would otherwise carry the load of five. The plan shows those moves, and `drain` is the command that avoids them.

A cell gives up its shards when its last active sequencer is drained, so that "drain all of them" still removes a cell.

## The plan

The command runs the real `ReplicaPlanner` on the observed cluster, without its limits on concurrent moves, until it is at rest. A separate estimate would
have hidden exactly this fault.
