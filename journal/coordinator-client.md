# The ZooKeeper client: a new session after every failure

## Problem

A failover writes 85 to 256 shard records and cannot finish without them. When ZooKeeper's leader fails together with the owner, the time
until a sequencer has a working session is part of the pause that typists see.

ZooKeeper's client is built to preserve a session. Its source (`ClientCnxn`, 3.9.6) sleeps a random 0 to 1 s before each reconnection and 1 s more
after a pass over all servers, and it tries one server at a time. Lattice has no ephemeral records, so a session is worth nothing to it.

## Options

Three coordinators as separate processes on one shared machine (load average about 20), 8 trials per cell, both clients measured in the same
trials. Time from the signal to the leader until a write succeeds, in ms:

| Client | Leader killed: median / maximum | Leader paused: median / maximum |
|---|---|---|
| ZooKeeper's own reconnection, 4 s session | 1,108 / 2,466 | 3,369 / 3,975 |
| Close the handle, and start a new session with the next member every 50 ms, without waiting for earlier attempts | 717 / 842 | 2,072 / 2,187 |

The rest is ZooKeeper's election, after 1.4 s for followers to notice a silent leader.

The design named Curator. It was left out without a measurement: it reconnects through the same client, and its purpose is to retry, while a
repeated compare-and-set reports a conflict with its own first attempt. The elected coordinator is ZooKeeper's leader, so no recipe is needed either.

## Choice

New sessions (`SessionConnector`). A write that was in flight reports `UNKNOWN`; a read is repeated; watches are registered again and filtered by version.

Writes are pipelined, not grouped into one transaction, so that one contested shard does not fail the others. 256 compare-and-sets took a median of
49 ms and at most 75 ms over 30 repetitions, the cold first one included. Three idle coordinators use 0.05 cores together.

A linearizable read first commits an empty transaction (`check /`), which needs no record and triggers no watch.
