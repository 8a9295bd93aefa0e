# Independent check of the promises

## Problem

The servers, both SDKs and the benchmark's checker share codecs, transformation code and their authors' assumptions. A mistake common to
them passes all their tests. So a model that wrote none of that code built `conformance/` from the targets and `docs/`, and read no product
source until its client and checker had passed a first run. It had seen the design document and the authors' status notes.

## Promises listed

| Source | Promise | Checked |
|---|---|---|
| Targets 1 | Acknowledged edits survive a machine failure, and are never lost or reordered | yes |
| Targets 2 | One order without gaps or duplicates, across gateways; a resent edit applies once | yes |
| Targets 3 | Copies match the stored document within 2 s after typing stops | time: once per long run; content: throughout |
| Targets 4 | A failover or network cut delays edits for at most 10 s; no number is given twice | yes |
| Targets 5 | Steady p99 from edit to screen is under 200 ms | yes, at this test's small load |
| protocol.md | The server transforms as `quill-delta` does; snapshots and checksums are those of the stored content | yes |
| protocol.md | A heartbeat's `seq` is the last entry sent; nothing but `ERROR` precedes `OPENED`; a resume sends no snapshot | yes |
| protocol.md | After `REJECTED`, edits through `lastClientSeq` are saved and no later one ever is | yes |
| http-api.md | `GET` includes every edit acknowledged before it; past versions and log pages are exact | yes |
| http-api.md | A repeated edit gets its original `seq`; a document is created once; a 4xx changes nothing | yes |
| security.md | The author is the token's `sub`; a `clientId` is scoped to its user; roles and the history permission hold | yes |
| runbook.md, architecture.md | Editing continues with every coordinator down; old and empty disks catch up before they count; the cluster restarts by itself after every node was killed; a drain loses nothing | yes |
| architecture.md | Nobody learns a number before a quorum has fsynced it | the quorum only: a killed process keeps its unsynced writes |
| Various | Presence, token refresh and expiry of open connections, size and rate limits, slow readers, named versions, freeze, deletion, backup, `force-recover`, stalled or corrupt disks, clock steps | no |

## Choices

- **Oracle.** The record keeps only each edit's first transmission. The checker replays it through the stored log with `quill-delta`, so
  the result cannot depend on whether the original, a resend or a late duplicate won. Clients keep their copy with a separate,
  per-character implementation, and the checker folds the log with `Delta.compose`.
- **Partitions.** The local cluster's nodes all use 127.0.0.1, so neither a filter nor a proxy can tell which node opened a connection.
  The test therefore starts nodes with the runbook's production commands, each in its own network namespace. That also exercises mutual TLS,
  and gives each node its own `/dev/shm`, so that a kill can lose the crash marker as a reboot does.
- **Fault length.** Partitions last 13 s. In a shorter one, a cluster that only waited for the repair would meet the 10 s bound.

## Runs

On a shared 32-core machine at load averages of 84 to 148. Between them, the runs injected each of the 34 faults at least once. "Wait" is the
longest time from typing to acknowledgement; where a majority was down, it counts from when the nodes were ready.

| Seed | Commit | Form | Faults | Entries | Wait | Copies matched | Steady p99 | Result |
|---|---|---|---|---|---|---|---|---|
| 101 | 3f2309a | namespaces | 26 | 129,349 | 3.7 s | 10 ms | 59 ms | passed |
| 102 | ba4e857 | namespaces, 4 sequencers | 1 | 10,794 | | | | failed: test defect 1 |
| 102 | 5fd8dcd | the same, with overlapping faults | 5 | 48,943 | 3.4 s | 10 ms | 114 ms | passed |
| 103 | d7dbad6 | namespaces, 70 typists | 6 | 57,563 | 5.7 s | 143 ms | 463 ms | **failed the p99 bound**; no other violation |
| 104 | ad3c7bd | namespaces, 4 sequencers | 12 | 68,310 | 3.6 s | 29 ms | 187 ms | passed |
| 105 | 3f33fb8 | short, other faults | 2 | 3,321 | 0.7 s | 30 ms | | passed |

In run 103 the test's own event loop had a p99 delay of 473 ms, which is part of every latency. The run therefore says nothing about the
servers' latency, and was not repeated. It was meant to make one document hot enough for the owner's commit tick; that the tick engaged was
not confirmed.

The short form passed three times: in 35 s on all cores, in 103 s pinned to two busy cores, and there in 89 s without the optimizing
compiler, which it now turns off. These are single runs under different loads.

## Can it fail?

Unit tests give the checker 13 defective records, among them a lost, a duplicated and a reordered edit. A real server was also broken once:
`DiskAge.assessDisk` trusted every non-empty disk. Under `stale-majority-with-old-disk` the test then reported 275 lost acknowledgements, 254
conflicting entries, 528 stale results and 6 lost documents.

## Findings

No run found a product defect.

The documentation was enough to write a working client at the first attempt, but left these out. They are now in `docs/`:

- A client must leave a connection that stalls in one direction. Both SDKs did; a client that followed the protocol page would have kept resending.
- How long to wait for `OPENED`, the cap of the resend backoff, and the silence allowed before the first heartbeat.
- The value of `schemaVersion`, and what the `bytes` in `EDITS` and `SUBMIT` contain.
- That repeating a rejected edit gets `client_closed`.
- The default issuer and audience, how the secret file is read, and the command that starts a gateway.

Defects of the test itself:

1. `kill-during-drain` killed a follower on a timer, before the slow `admin drain` had started. The command then refused, as the runbook says.
   The kill now waits for the drain's first progress line.
2. Convergence counted from the last keystroke even if that fell into an outage, which gave 16 s in a short run. Promise 3 runs from
   recovery, so it now counts from the later of the two.
