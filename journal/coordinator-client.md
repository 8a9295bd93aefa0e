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

## Reconnection of many clients under TLS

Three one-core coordinators with 24 waiting sequencers never recovered from their first election. A connection cost more CPU than the
coordinators had, every attempt timed out after 4 s, and each client then started another one to every member.

Method: JDK 25, mutual TLS, each coordinator pinned to one core, and all clients in one JVM on a fourth core, with eight watches each. One run per
cell. CPU per handshake is the coordinator's process time over 3 s of `openssl s_time -new`, twice in a row after a start.

| | Before | After |
|---|---|---|
| CPU per handshake | 103 ms, then 82 ms | 4.1 ms, then 2.0 ms |
| Leader killed, 48 clients: last read after the new leader | None succeeded in 25 s | 2.7 s and 3.5 s in two runs, with 816 records; the clients' core was saturated |
| All coordinators killed and restarted, 48 clients: leader / last read after the restart | Not measured | 4.5 s / 7.6 s |
| Leader killed, 200 clients on three cores, all coordinators on one: last read after the new leader | Not measured | 5.1 s |

Four changes were measured together, not each by itself:

- The client port uses BoringSSL, which ZooKeeper already depends on, and falls back to the JDK's provider where it does not load. Coordinators run
  only the C1 compiler, under which the JDK's elliptic curves are slow.
- The credentials are loaded once, not for each connection.
- A member that is not serving closes a connection before the handshake. A client logs such a connection reset as `Unexpected throwable`.
- After an attempt that took 3 s or more, a client skips that member for a random time of up to 1, 2, then 4 s (`AttemptBackoff`). Refusals during an
  election come sooner, so they delay no failover. A higher limit would delay the recovery from a partition.

Rejected:

- `outstandingHandshake.limit=16`: 4.6 s instead of 5.1 s for 200 clients, too little for a limit that stalled connections can exhaust.
- The C2 compiler: a restart of all coordinators had a leader after 8.4 s instead of 4.8 s, because compilation shares the core.

Status reports of 48 clients, one every 2 s each, use 0.34 cores on the three coordinators together. 560 new records that 48 clients watch cost
them 2.8 to 3.8 s of CPU together, since every watch reads every change.

## Elections under TLS

With mutual TLS, the conformance test's followers took 1.35 and 1.5 s from losing a silent leader to having a new one; without TLS, 0.3 to 0.4 s. The difference is about the socket's read timeout, and the followers had just begun to close
that socket, which ZooKeeper does before it votes. With `zookeeper.learner.closeSocketAsync`, the same seed took 0.1 to 0.3 s in three faults.
