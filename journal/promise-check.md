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
| protocol.md | A heartbeat's `seq` is the last entry sent; nothing but `ERROR` precedes `OPENED` (the later `QUEUED` is ignored as an unknown type); a resume sends no snapshot | yes |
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

## Final check

Another model, which wrote neither the product nor the test, ran the unchanged test on new seeds. Seeds 201 and 202 ran concurrently on 32 cores at a load
average of about 15, each with `conformance/run.sh --namespaces --sequencers 4 --seed N --duration 420`.

| Seed | Commit | Faults | Entries | Wait | Copies matched | Steady p99 | Slowest delivery | Result |
|---|---|---|---|---|---|---|---|---|
| 201 | d9c494c | 26 | 129,094 | 4.3 s | 21 ms | 33 ms | 5.1 s | passed |
| 202 | d9c494c | 26 | 123,153 | 4.2 s | 22 ms | 29 ms | 6.5 s | passed |
| 203 | 32f4375 | 3 | 23,703 | 1.5 s | 21 ms | 34 ms | 1.5 s | passed |

Seeds 201 and 202 injected 31 of the 34 faults, omitting `kill-follower`, `pause-follower` and `stale-majority-with-empty-disk`. The steady p99 rests on about
27,000 deliveries per run, 6 to 7% of all, because faults follow each other closely. One product change, 32f4375 (the gateway releases a document
when its last client has left), landed after these runs began. Seed 203 then ran the three omitted faults on that commit, with `--duration 45 --faults`.

An earlier 20 s trial of the setup (seed 1, dcdf652) **failed the p99 bound** with 208 ms, and had no other violation. The load average was 100 and the
test's own event loop had a p99 delay of 124 ms, against about 20 ms in the runs above, which is the likely cause. It was not repeated.

### Documented behavior without a test

Found by searching the tests' names and sources, so the list may be incomplete.

| Source | Statement | Test added since | Remaining gap |
|---|---|---|---|
| guarantees.md | An edit is fsynced before anyone learns its number | `SegmentJournalTest` records the real file calls, and finds a sync after each write. `RocksDbStoreTest` finds a sync of the write-ahead log before the journal is discarded | No repeatable test drops unsynced writes of a real disk |
| guarantees.md | Promise 5 at peak load | | Benchmarks only. It failed during the rebalancing after failovers (peak-on-real-machines.md) |
| history.md | Deleted text leaves the journal within 5.5 minutes | `SegmentJournalTest` reaches the maximum segment age | |
| security.md | A revocation applies within 1 s | `RevocationRelayTest` and `SessionRulesTest` allow each hop 0.5 s of simulated time | |
| security.md | A removed key stops working within 10 minutes; known keys last an hour without the provider | `SessionRulesTest`: the gateway's token cache takes 5 of those minutes | The key set library reads the system clock, so its two times are not tested |
| security.md | No token in logs, and no user text in metrics | `LocalClusterTest` searches every node's log and metrics | |
| protocol.md | A client keeps waiting while it receives `QUEUED` | `ClientConnectionTest`, and the SDK's `connection.test.ts` | |
| runbook.md | A damaged store moves to `damaged-<time>` on restart | `LocalClusterTest` | |
| runbook.md | A rolling upgrade works | `scripts/test-upgrade.sh`, from 0.1.0 with its clients: 36,474 entries, no violation and no lost connection | It is in no suite, and injects no fault while the cluster is mixed |

### Second reading of the editor's test changes

A model that did not write them read the changes that made the editor's browser tests pass in CI. All are at least as strict as before.

| Commit | Change | Verdict |
|---|---|---|
| 9b885ff | `expectConvergence` also waits for the SDK's copy | Stricter: it adds an assertion and removes none. A test that edits that copy next no longer races with the editor by accident; concurrent editing has its own tests |
| 54073ff | The 8 s token is signed in the test's process, not by a JVM | As strict: the lifetime and every assertion are unchanged |
| 2b65962 | The name field is selected by role and exact name | Stricter: the selector matches less |
