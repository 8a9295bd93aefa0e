# Journal

One entry for each design decision: the problem, the options with their measurements, what failed, and the choice. Figures are those of the
time of writing; [docs/](../README.md#documentation) has the current ones.

## Replicated log

| Entry | Subject |
|---|---|
| [log-and-lease-choice](log-and-lease-choice.md) | Ratis, JRaft, BookKeeper and ZooKeeper sessions, measured against a purpose-built log with leases granted by replicas |
| [log-leases-and-handover](log-leases-and-handover.md) | Fast failover without spurious owner changes: the lease clock, handover and membership changes |
| [log-storage-and-repair](log-storage-and-repair.md) | Journal compaction, catch-up, shard copies, and detecting old disks |
| [shard-copies](shard-copies.md) | What adding, draining and repairing a sequencer cost other documents; smaller chunks and an adaptive pace |
| [log-flush-interval](log-flush-interval.md) | The interval between group commits: latency against CPU |
| [segment-journal](segment-journal.md) | Preallocated segment files instead of RocksDB for the journal |

## Coordination and operations

| Entry | Subject |
|---|---|
| [coordinator-client](coordinator-client.md) | A new ZooKeeper session after each failure, instead of reconnection; the cost of many reconnections under TLS |
| [coordinator-disks](coordinator-disks.md) | Preventing a coordinator with an old or empty disk from losing a write |
| [placement](placement.md) | Balancing replicas, ownership and load, with hysteresis |
| [replica-ring](replica-ring.md) | How many peers a sequencer replicates with: commit latency against the spread of a failover |
| [backup](backup.md) | Online backup, restore, replica verification and generations |

## Transformation, sequencing and history

| Entry | Subject |
|---|---|
| [transform-fast-path](transform-fast-path.md) | Transforming keystrokes as packed integers |
| [lazy-bridges](lazy-bridges.md) | Eager or lazy bridges for pipelined edits |
| [large-edits](large-edits.md) | Transforming an edit of 200,000 components in a hot document |
| [large-creations](large-creations.md) | Creating, pasting and opening megabytes without stalling other documents |
| [cold-opens](cold-opens.md) | The round trips and the CPU of opening a stored document |
| [document-rope](document-rope.md) | The immutable rope, and the limit on formatting |
| [sequencer-hot-path](sequencer-hot-path.md) | The owner's CPU per edit: garbage collection, rope copies and cache misses |
| [document-storage](document-storage.md) | History chunks and two tiers of snapshots |
| [generations](generations.md) | New generations after a recovery of the coordinators; HTTP requests that name none |
| [history](history.md) | Redlines, versions by time, freezing, and purging deleted text |

## Gateway

| Entry | Subject |
|---|---|
| [flush-tick](flush-tick.md) | Batching a hot document's edits at the gateway or at the owner |
| [reconnect-storm](reconnect-storm.md) | Admitting 10,000 reconnecting clients, with and without TLS |
| [rolling-restart](rolling-restart.md) | Moving a stopping gateway's clients without a pause, and filling it again |
| [overload](overload.md) | A saturated gateway that accepted nobody, rolling restarts, and slow readers in the kernel |

## Clients and editor

| Entry | Subject |
|---|---|
| [java-client](java-client.md) | One Java client for applications, the simulator and the load generator |
| [sdk-entry-cost](sdk-entry-cost.md) | The TypeScript SDK's CPU per received entry |
| [sdk-unsaved-edits](sdk-unsaved-edits.md) | Applying unsaved edits exactly once after a reload or a crash |
| [editor-binding](editor-binding.md) | The caret and input method composition under remote edits |
| [editor-frame-cost](editor-frame-cost.md) | Keystroke-to-paint latency with 300 typists |

## Performance

| Entry | Subject |
|---|---|
| [baseline](baseline.md) | The first complete version, against which later ones are measured |
| [load-generator](load-generator.md) | Simulated typists, and a checker that is independent of the transformation code |
| [jvm-settings](jvm-settings.md) | Compiler, heap and allocator flags |
| [soak](soak.md) | Heap growth over 30 minutes: garbage that G1 never marked, and the bounds of what is live |
| [jit-warmup](jit-warmup.md) | Compiling the edit path before a node joins |
| [wakeup-cost](wakeup-cost.md) | Latency against CPU in a room, and the client's window |
| [handover-at-peak](handover-at-peak.md) | Each step of an owner change under load: deferred subscriptions, standby versions, and the pace of a restart |
| [peak-on-real-machines](peak-on-real-machines.md) | Peak load on a cluster: packet cost, open storms, faults, rolling restarts and 1,000 machines |

## Verification

| Entry | Subject |
|---|---|
| [simulation](simulation.md) | The deterministic cluster simulator, the defects that it found, and mutation tests of it |
| [sequencer-test-strength](sequencer-test-strength.md) | Mutation tests of the sequencer's rules |
| [code-review](code-review.md) | Defects in the adapters and resource limits that the simulator cannot reach |
| [promise-check](promise-check.md) | The independent black-box check of the promises, and its runs |
