# Independent check of the promises

## Problem

The servers, both SDKs and the benchmark's checker share codecs, transformation code and their authors' assumptions. A mistake common to
them passes all their tests. So a model that wrote none of that code built `conformance/` from the targets and `docs/`, and read no product
source until its client and checker had passed a first run.

## Promises listed

| Source | Promise | Checked |
|---|---|---|
| Targets 1 | Acknowledged edits survive a machine failure, and are never lost or reordered | yes |
| Targets 2 | One order without gaps or duplicates, across gateways; a resent edit applies once | yes |
| Targets 3 | Copies match the stored document within 2 s after typing stops | time: once per long run; content: throughout |
| Targets 4 | A failover or network cut delays edits for at most 10 s; no number is given twice | yes |
| guarantees.md | Promise 4 holds up to every other editor, also to one that only reads an idle document | yes |
| Targets 5 | Steady p99 from edit to screen is under 200 ms | yes, at this test's small load |
| protocol.md | The server transforms as `quill-delta` does; snapshots and checksums are those of the stored content | yes |
| protocol.md | A heartbeat's `seq` is the last entry sent; nothing but `ERROR` precedes `OPENED` (the later `QUEUED` is ignored as an unknown type); a resume sends no snapshot | yes |
| protocol.md | After `REJECTED`, edits through `lastClientSeq` are saved and no later one ever is | yes |
| http-api.md | `GET` includes every edit acknowledged before it; past versions and log pages are exact | yes |
| http-api.md | A repeated edit gets its original `seq`; a document is created once; a 4xx changes nothing | yes |
| http-api.md | Content over 512 KiB is created and opened exactly, also when creations race; the only creator never gets 409 without an unknown outcome | yes |
| history.md | A restore yields the past version, and fails if another restore follows its `baseSeq` | yes |
| architecture.md | A new owner that starts from a standby version has the right content | yes |
| architecture.md | A replica that is behind the retained entries copies the shard | one run, seed 324 |
| CHANGELOG.md | A rolling upgrade from 0.1.0 works | by `scripts/test-upgrade.sh`, without faults |
| security.md | The author is the token's `sub`; a `clientId` is scoped to its user; roles and the history permission hold | yes |
| runbook.md, architecture.md | Editing continues with every coordinator down; old and empty disks catch up before they count; the cluster restarts by itself after every node was killed; a drain loses nothing | yes |
| architecture.md | Nobody learns a number before a quorum has fsynced it | the quorum only: a killed process keeps its unsynced writes |
| Various | Presence, token refresh and expiry of open connections, size and rate limits, slow readers, named versions, freeze, deletion, backup, `force-recover`, generations, the expiry of staged parts, stalled or corrupt disks, clock steps | no |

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

No run of this first check found a product defect.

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

## Check of the changes up to 24faa12

Two more models, which wrote none of the product, extended the test and ran it. The second continued from the first one's logs. Unless the table says otherwise, a run is
`conformance/run.sh --namespaces --sequencers 4 --seed N --duration 420`. From seed 308 on, up to two ran at once on 10 cores of a shared machine.
"Delivery" and "HTTP" are the longest times to another client and to an answer. Like "Wait", they leave out outages, and are empty before their checks existed.

| Seed | Product | Form | Faults | Entries | Wait | Delivery | HTTP | Steady p99 | Result |
|---|---|---|---|---|---|---|---|---|---|
| 301 | 428525c | the earlier workload | 23 | 120,650 | 4.3 s | | | 22 ms | passed |
| 302 | 922092a | | 24 | 295,236 | 4.5 s | | | 25 ms | passed |
| 303 | da0f885 | 8 kinds of fault | 24 | 257,846 | 2.0 s | | | 48 ms | passed |
| 304 | da0f885, modified | `restart-owner` | 3 | | | | | | **failed**: [an unanswered read](#seed-304-a-history-read-was-never-answered) |
| 304 | 462bb42 | `restart-owner` | 3 | 48,578 | 0.9 s | | | 80 ms | passed |
| 304 | da0f885 | `restart-owner`, no namespaces | 6 | 62,414 | 0.2 s | | | 51 ms | passed |
| 304 | da0f885 | the same for 400 s | 57 | 325,600 | 1.1 s | | | 26 ms | passed |
| 304 | 107b0a7, mutated | `restart-owner`, no namespaces | 7 | | | | | | **failed**, as intended |
| 305 | 462bb42 | | 23 | 279,101 | 4.7 s | | | 34 ms | passed, with [a delivery of 11.1 s](#seed-305-a-delivery-took-111-s) |
| 305 | b6dc52a | with the delivery bound | 25 | 307,688 | 4.3 s | 4.7 s | | 29 ms | passed |
| 306 | 1fe9e6b | | 22 | | | | | | interrupted before its check |
| 308 | 805c22b | `overlap-faults` for 720 s | 20 | 228,865 | 1.3 s | 1.3 s | 1.3 s | 113 ms | passed |
| 309 | 805c22b | disk faults and drains for 900 s | 35 | 454,971 | 2.0 s | 2.0 s | 2.0 s | 30 ms | passed |
| 310 | e504306 | | 24 | 285,881 | 4.2 s | 5.1 s | | 53 ms | passed |
| 311 | 107b0a7 | only outages | 15 | 181,108 | 1.3 s | 1.3 s | 1.1 s | 30 ms | passed |
| 312 | 107b0a7 | no outages | 26 | 332,677 | 4.1 s | 7.4 s | 6.4 s | 137 ms | passed |
| 313 | 107b0a7 | | 24 | 278,593 | 4.3 s | 4.3 s | 6.5 s | 60 ms | passed |
| 314 | 107b0a7 | 3 sequencers | 27 | 297,031 | 3.3 s | 4.2 s | 6.4 s | 48 ms | passed |
| 315 | 107b0a7 | | 26 | 310,446 | 4.0 s | 4.1 s | 6.3 s | 44 ms | passed |
| 316 | 107b0a7 | | 24 | 303,058 | 4.3 s | 4.3 s | 6.5 s | 39 ms | passed |
| 317 | 107b0a7 | 3 sequencers | 24 | 269,696 | 3.3 s | 7.5 s | 6.4 s | 30 ms | passed |
| 318 | 805c22b | 5 sequencers | 25 | 282,170 | 4.1 s | 8.2 s | 6.6 s | 25 ms | passed |
| 319 | 805c22b | | 24 | 287,451 | 4.2 s | 4.2 s | 4.6 s | 76 ms | passed |
| 320 | 8bb5f7e | | 26 | 300,023 | 4.1 s | 4.1 s | 6.5 s | 26 ms | passed |
| 321 | 8bb5f7e | | 26 | 315,601 | 4.2 s | 4.3 s | 6.8 s | 50 ms | passed |
| 322 | 8bb5f7e | | 27 | 295,247 | 4.3 s | 5.4 s | 6.4 s | 35 ms | passed |
| 323 | 8bb5f7e | | 24 | 302,173 | 4.4 s | 4.4 s | 6.6 s | 22 ms | passed |
| 324 | 8bb5f7e | short form: 50 pauses, then 4 faults that cause shard copies | 54 | 80,645 | 4.8 s | 4.9 s | 6.4 s | | passed |
| 330 | 2e9743e | after two fixes to the clients' resend timeouts | 26 | 322,435 | 3.9 s | 4.4 s | 6.4 s | 31 ms | passed |

Seeds 320 to 323, on the final server code, injected all 34 faults between them. Copies matched within 58 ms. On the same commit, `scripts/test-upgrade.sh 1e522e5` passed with
36,392 entries and no lost connection.

A replica retains applied entries for 10 minutes from its last start, so an empty disk normally catches up from those, and the ordinary runs whose logs were searched had copied no shard.
Seed 324 therefore restarted no node for 12 minutes before it emptied disks. Its sequencers logged 47 copies. As a short form, it only reports its times.

### Defects

Neither was found by a run. Both were found while explaining why a preload reported new documents as existing, and 922092a fixes them:

- A creation that committed during a handover got 503, and its repetition 409. In a preload of 600,000 documents with 6 restarts, that affected 213 before the fix and none after it.
- A creation in parts could get 409 for its own document, because the gateway forgot an unknown outcome while it waited for an overloaded owner.

The simulator found defects that these runs missed, among them a possible loss of a shard. See [simulation](simulation.md), [log-storage-and-repair](log-storage-and-repair.md) and [java-client](java-client.md).

### Seed 304: a history read was never answered

`GET small-2?seq=1013` timed out after 240 s. The data was deleted and a rerun passed, with no cause recorded, so the failure was reopened.

- **Wrong guess:** a leaked slot of the link's history queue. Every confirmation and task calls back once, and a gateway replaces a link that holds a request for 60 s.
- **The checkout was modified.** The next reset rewrote `StandbyDocuments.java` and `RequestClient.java`, which no commit in between had changed, and a test of the second had failed
  seconds before the run. These were evidently mutations to prove the new checks. Their text is lost.
- **A mutation reproduces it.** With a standby version that lacks its last entry, a new owner accepts edits that do not fit the log. Reads of the hot and four small documents, `small-2` among them,
  then got 500, and the run ended in the same timeout of a past version. Small documents can have standby versions too, so the mutation is not confined to the busy one.
- **Without it,** the same commit passed 63 restarts of the owner.

The test hid the cause. A timeout now lists the responses, a failed read of the logs still reports exited nodes and writes the record, and every HTTP request has a bound of 10 s instead of 240 s.

### Seed 305: a delivery took 11.1 s

That maximum included outages, and a passed run keeps no record, so **the delivery itself cannot be attributed.** It was most likely inside an outage:

- The figure covers only connections that stay open from the keystroke to the delivery. It reached 8.4 s in both runs that had only outages (308, 311), and 3.4 s in the one without any (312).
- Outside outages, that run acknowledged every edit within 4.7 s, and its idle readers had each within another 4.1 s.
- The bound that was added afterwards is stricter, because it also covers clients that reconnect. It held in all 18 runs since. Counting outages, deliveries took up to 29 s.

The closest approach, 8.2 s, has a known cause. When a gateway stops hearing its clients, TCP still delivers one more segment to them. If that is an idle document's heartbeat, up to 4 s after
the cut, the reader leaves 5.5 s later. That allows 9.5 s plus a reconnection, so a longer heartbeat interval or silence tolerance would break promise 4.

### Second reading

| Commit | Change | Verdict |
|---|---|---|
| 1adc8c9 | Readiness needs the discarded position | It cannot stay false under an owner. That position's epoch is at most the promised one, whose owner has the entry, and a later owner's epoch-start entry is higher. `MembershipTest` requires readiness after three kinds of forced recovery |
| e504306 | The simulator waits for a copy to end | As strict: the same values within the same timeout. The product uses no store in mid-copy: an owner's reads fail once it resigns, a copy's source must not need a copy, backup and verify need the applied position, which a copy writes last, and a reset invalidates standby versions |
| 805c22b | A replica that has the snapshot's position abandons the copy | Correct: that position is committed, and a diverged replica still copies, because it is marked as needing one |
| 99a3aa9, f4abe76 | Staged parts expire | No defect found. The simulator's checks only gained conditions |
| 104172a | A recovered shard requires the generation for every document | The replaced test asserted the old rule; the new one is stricter |
| 8bb5f7e | The Java client leaves a blocked uplink behind a full buffer | Correct. The TypeScript SDK still waits whenever its socket has buffered bytes, whatever the edit's size |

## Check of the changes after 24faa12

A model that wrote none of these changes read them, extended the tests and ran them. It wrote the fixes under [Defects found](#defects-found), which have had no second reader.

**Result on `1426d7e`.** In 7 runs with 36 kinds of fault and 992,370 entries, no acknowledged edit was lost, duplicated or reordered, and no edit took over 10 s outside an outage.
Three runs passed. **Four failed time bounds.** Three later runs on a quiet machine passed. 40,000 new simulator seeds, from 1,000,000, passed.

### Runs

All used the long form, with 10 typists (5 for seed 105), on 32 cores at load averages of 100 to 170. Seeds 401 to 404 ran together, beside a 12-thread seed search; the other three ran together afterwards.
"Loop" is the p99 delay of the test's own event loop, which is part of every latency.

| Seed | Form | Faults | Entries | Wait | Delivery | HTTP | Copies matched | Steady p99 | Loop | Result |
|---|---|---|---|---|---|---|---|---|---|---|
| 401 | Crashes and disks, 4 sequencers | 8 | 94,323 | 7.0 s | 5.3 s | 7.3 s | 2,372 ms | 473 ms | 224 ms | **failed** convergence, idle readers (2.1 s after recovery) and p99 |
| 402 | Cells and partitions | 8 | 132,926 | 7.4 s | 7.4 s | 12.1 s | 1,555 ms | 919 ms | 318 ms | **failed** the HTTP bound and p99 |
| 403 | Slow machines | 8 | 146,427 | 3.3 s | 3.3 s | 3.7 s | 672 ms | 293 ms | 189 ms | **failed** p99, also during 5 of its faults |
| 404 | Cells behind nginx | 11 | 140,474 | 6.7 s | 5.3 s | 10.0 s | 552 ms | 371 ms | 194 ms | **failed** p99, also during `starve-gateway` |
| 405 | All 9 slow machines | 9 | 222,669 | 2.0 s | 2.0 s | 2.6 s | 227 ms | 120 ms | 67 ms | passed; p99 of 44 to 183 ms from 5 s into each fault |
| 406 | Partitions, disks and drains, 4 sequencers | 10 | 182,749 | 7.3 s | 8.0 s | 6.4 s | 146 ms | 176 ms | 69 ms | passed |
| 105 | A gateway stops hearing its clients | 5 | 72,802 | 7.3 s | 7.8 s | 6.9 s | 176 ms | 188 ms | 65 ms | passed |

The failed runs are those in which the test's own loop was about 200 ms late, so an overloaded machine is the likely cause. That is not proven.
An earlier one (seed 104, cells, `93673d9`, 36 faults, 535,710 entries, loop 125 ms) also broke only p99 bounds. Two short runs with cells passed, one of them behind nginx.

- **Seed 402:** one `GET` was answered 12.1 s after every node had been killed and was ready again; the next slowest took under 6 s. The cause was not found.
- **Seed 404:** the request of 10.0 s fell into a gateway's restart. The other gateway had just started and missed nginx's probes, so nginx also tried the stopped one.

Three more long runs of `ba2609c`, together at load averages of 6 to 21, passed every bound. They had 130 s of faults each, and no partitions.

| Seed | Form | Faults | Entries | Delivery | Copies matched | Steady p99 | Loop |
|---|---|---|---|---|---|---|---|
| 411 | Crashes and disks, 4 sequencers | 15 | 104,911 | 1.9 s | 366 ms | 35 ms | 37 ms |
| 412 | Cells, with two total restarts | 11 | 165,456 | 5.7 s | 192 ms | 19 ms | 32 ms |
| 414 | Cells behind nginx | 8 | 181,854 | 4.2 s | 341 ms | 30 ms | 27 ms |

`scripts/test-upgrade.sh 24faa12` passed on `08320ee`, which has the same server code, with 54,035 entries and no lost connection.

### Promises

| Source | Promise | Evidence |
|---|---|---|
| Targets 1, 2 and 4 | No loss, one order, a resend applies once, no number twice | All 7 records; the simulator |
| guarantees.md | Reads are linearizable; a rejected edit never applies; old and empty disks catch up | All 7 records; the simulator |
| Targets 3 | Copies match within 2 s | 6 of 7 runs; the simulator |
| Targets 4 | Edits wait at most 10 s, also on their way to an idle reader | All 7 runs; the simulator |
| Targets 5 | p99 under 200 ms, also from 5 s after a machine becomes slow | Seeds 405, 406 and 105, at a small load and without cells |
| guarantees.md | The tighter bound of each fault; a conversion, a new cell or a rise of the level delays no edit by 200 ms | The simulator |
| architecture.md | Replicas and clients reach their cell; other cells serve one without gateways | Seeds 402 and 404; the simulator; the SDK's `cells.test.ts` |
| guarantees.md | A machine that returns to a snapshot is exposed; typing is not interleaved; large edits resume | The simulator. The conformance client speaks feature level 1 |
| Targets | Everything at peak load, the pauses on real machines, the browser | Not checked |
| Various | Backup, generations, conflicts, HTTP streams, HAProxy, a real power loss | Not checked |

### Defects found

| Found by | Defect | Fix |
|---|---|---|
| Conformance, seed 105 | An idle heartbeat of 5.25 s let a delivery take 11.4 s, as [predicted above](#seed-305-a-delivery-took-111-s). It needs a typist and a reader on the same deaf gateway, so the workload now has such pairs | 4 s again: 7.8 s on the same seed |
| Reading, then `RequestTest` | A continuation that was resent over HTTP got `client_seq_reused`, whose message asks for a duplicate. So did a pipelined edit | Both values of the flag are tried; a pipelined edit is compared by its text |
| Simulator | A cell's only gateway was never degraded, and routes kept clients on it | Its peers are the other cells' gateways |
| Simulator | A lost sequencer without a cell blocked a conversion forever | It is ignored once it holds no replica |
| Simulator | A client got no route if its cell had no gateway, or its document no owner, when it opened | The route follows. A first fix polled, and missed a gateway that returned within a second |
| Simulator | Any gateway kept a client with an outdated route | `OPEN` echoes the route's key. The first key was equal for `cell-1` and `cell-2` |
| Upgrade test | The earlier release could not read a local cluster's manifest | `cellCount` is omitted without cells |

Two new simulator checks were wrong at first. The HTTP user's random retries could pick a dead cell repeatedly, and now alternate between cells. The time for clients to reach their cell ran during a
gateway's probation, and now starts after it.

Reading found no way to lose, duplicate or reorder an edit in the store without a WAL, the witnesses, late rebases, uploads in parts, claims from a degraded owner, or a follower's immediate sync.
The transformation by blocks of 64 entries equalled the one-by-one transformation in 400,000 random pipelines.

### Second reading of changed tests

| Test | Change | Verdict |
|---|---|---|
| `syncedEmptyWriteSyncsEarlierWrites` | Opens a crash image instead of counting WAL syncs | As strict for Lattice's code. It relies on RocksDB to fsync a flush |
| Conformance, slow gateway | Only typists counted | Weaker. Now only a client that sent straight to the slow gateway is exempt, and none behind a load balancer |
| Conformance, probations | Waited up to 640 s before any fault | Weaker. The wait is now what the earlier faults can explain, and 120 s in the short form as before |
| `test-upgrade.sh` | A load of 180 s instead of 120 s | As strict: the load must still outlast the upgrade. But its stop ignored a node that had crashed, which fails again |
| `StoredFormatTest`, `BackupTest` | Resend the real delta | As strict: only an intact deduplication table returns the original `seq` |
| The SDK's `cluster.test.ts` | | Each gateway fault now requires a client on that gateway, and waits for entries. One sleep remains, in which a late checksum error would show |

## Check of lost zones and stalls

A model that wrote none of the changes after `f04f6c4` read them, and ran the tests. It wrote the fixes under [Defects](#defects-in-zones-and-stalls), which have had no second reader. Everything ran on one machine with 32 cores, beside other work.

**Result on `d1c0c2d`.** No run lost, duplicated or reordered an edit. The three fault benchmarks met every target, directly and through both load balancers. The conformance test and the simulator passed on it too.

### Promises of this release

| Source | Promise | Evidence |
|---|---|---|
| Targets 1, 2 and 4 | No loss, one order, a resend applies once, no number twice | Every benchmark and conformance record; the simulator |
| Targets 3 | Copies match within 2 s | The same |
| Targets 4 | A failover or cut delays an edit by at most 10 s | Every benchmark; every conformance run but the first, whose fault was wrong |
| Targets 5 | p99 under 200 ms, the warm-up included | Every run from `e58e213` on. Most earlier benchmarks missed it in the first 2 s |
| Targets | A lost zone: 4 s for typists, 8 s for readers, p99 under 200 ms at its return | `lost-zone`; the simulator. The conformance client tries one gateway at a time, and took up to 6.1 s |
| Targets | A stalling machine: p99 under 200 ms from 15 s | Both benchmarks, conformance and the simulator |
| Targets | A rolling upgrade shows no error | `scripts/test-upgrade.sh f04f6c4`. It does not bound each second's p99 |
| guarantees.md | Each fault's own bound; clients reach their cell within 65 s | The simulator |
| guarantees.md | One gateway's wrong clock stops nothing | A real gateway 2 days ahead under libfaketime served a benchmark, and `admin status` named it |
| benchmarks.md | The dashboard's p99 is within 20% | 0 to 14% in the 15 faults of the final runs |
| Targets | Any of this at peak load or on separate machines; browsers | Not checked |

### Benchmark runs

"Load" is the load average at the start. The runs marked "first" had no priority over the other work. Pauses are the typist's and the reader's. "Error" is that of the dashboard's p99; in brackets it is the earlier comparison, of acknowledgements.

| Commit | Workload | Balancer | Seed | Load | Pauses, s | p99 after the return or from 15 s, ms | Error, % | Result |
|---|---|---|---|---|---|---|---|---|
| a317620, first | `stalling-owner` | | 90383868 | 44 | | 33, 15 | (2) | **failed** the warm-up: 311 ms |
| a317620, first | `stalling-gateway` | | 776066528 | 51 | | 34, 72 | (35) | **failed** the error |
| a317620, first | `lost-zone` | | 759868695 | 45 to 131 | **4.9**, 7.7 | **1,393** | (0) | **invalid:** generator lag of 298 ms |
| a317620, first | `stalling-owner` | nginx | 202993046 | 131 | | 80, 43 | (0) | **failed** the warm-up: 218 ms |
| a317620, modified | `lost-zone` | nginx | 786018693 | 72 | 1.8, 4.3 | 86 | 895 | **failed** the warm-up, and the error by a [wrong guess](latency-split.md#wrong-guesses) |
| a317620, modified | `lost-zone` | HAProxy | 236553678 | 92 | 2.0, 3.7 | 119 | 940 | **failed** likewise |
| a317620, modified | `lost-zone` | | 128013736 | 94 | 2.4, 4.5 | **264** | 841 | **failed** likewise, and after the return |
| a317620, modified | `stalling-gateway` | | 959351375 | 142 | | 39, 26 | 3, 19 | passed |
| 95e7300 | `lost-zone` | | 722498044 | 132 | 3.2, 5.4 | 120 | 26 | **failed** the warm-up, and the error against the [worst group](latency-split.md#the-readers-of-a-stalled-gateway) |
| 95e7300 | `frozen-gateway` | | 579938831 | 43 | | | | passed; 67 ms with the warm-up |
| e58e213 | `stalling-owner` | | 183163523 | 27 | | 20, 19 | 0, 0 | passed |
| e58e213 | `lost-zone` | | 911626676 | 20 | 2.3, 5.5 | 60 | 1 | passed |
| d1c0c2d | `lost-zone` | | 748290923 | 7 | 1.8, 5.6 | 85 | 3 | passed |
| d1c0c2d | `stalling-gateway` | | 936162361 | 35 | | 59, 94 | 6, 13 | passed |
| d1c0c2d | `stalling-owner` | | 426028402 | 46 | | 25, 21 | 1, 1 | passed |
| d1c0c2d | `lost-zone` | nginx | 500851799 | 49 | 2.7, 5.7 | 107 | 0 | passed |
| d1c0c2d | `stalling-gateway` | nginx | 303379913 | 32 | | 53, 64 | 4, 5 | passed |
| d1c0c2d | `stalling-owner` | nginx | 958103772 | 57 | | 21, 22 | 0, 1 | passed |
| d1c0c2d | `lost-zone` | HAProxy | 957565237 | 46 | 1.9, 5.6 | 75 | 2 | passed |
| d1c0c2d | `stalling-gateway` | HAProxy | 771275765 | 55 | | 27, 48 | 3, 14 | passed |
| d1c0c2d | `stalling-owner` | HAProxy | 701774392 | 46 | | 19, 27 | 1, 1 | passed |

- **The warm-up failures** are the first 2 s of JVMs that compile while they compete for cores; a benchmark's own cluster skips `--jit-warmup`. The load and the code both changed before they ended, so the two are not separated.
- **The 264 ms after a return** coincide with slow edits of one SDK process's clients alone, whose time was nearly all in the client link. The earlier 427 ms did not recur, and its cause is unknown.

### Conformance runs

The long form, with 10 typists.

| Commit | Seed | Form | Faults | Entries | Longest delivery | Steady p99 | Result |
|---|---|---|---|---|---|---|---|
| a317620, modified | 2401 | Cells and partitions | 9 | 233,695 | 10.7 s | 18 ms | **failed:** the test's zone was two zones |
| 0a3357e, modified | 2401 | The same, with real zones | 9 | 240,864 | 6.1 s | 34 ms | passed |
| 95e7300 | 2402 | nginx | 4 | 120,240 | 4.1 s | 22 ms | passed |
| 95e7300 | 2403 | HAProxy | 4 | 120,601 | 4.9 s | 21 ms | passed |
| d1c0c2d | 2404 | Cells and partitions, with an empty disk and a kill of every node | 11 | 218,820 | 6.3 s | 21 ms | passed |

Of 6,000 simulator seeds from 24,000,000, one failed. On `d1c0c2d`, 8,000 from 25,000,000 passed. `scripts/test-upgrade.sh f04f6c4` passed on `95e7300` and `0a11ffd9`, with 55,227 and 53,846 entries and no lost connection.

### Defects in zones and stalls

| Found by | Defect | Fix |
|---|---|---|
| Reading, then the simulator | One pause of 300 ms and then an outage evicted a gateway. That fits the two unexplained evictions of an earlier `lost-zone` run, whose logs are gone | [One stall counts once](judging-nodes.md#wrong-guesses) |
| Conformance logs | Under TLS, an election waited about a second for a socket to close | [It closes in the background](coordinator-client.md#elections-under-tls) |
| Simulator, seed 24002711 | Two slow gateways doubled a client's delay before it returned to its cell | [One lost comparison in 30 s counts](gateway-selection.md#wrong-guesses) |
| The Limits | Behind a load balancer, a degraded gateway refused a client's last resort | Its 503 is gone |
| `stalling-gateway` | The dashboard missed the readers of a stalled gateway | [A second histogram](latency-split.md#the-readers-of-a-stalled-gateway) |
| Reading | Stalls of 250 ms in 5 s delay under 1% of the deliveries by 200 ms, so the tests' p99 passed without an eviction | Conformance and the benchmarks require the eviction |
| Conformance, seed 2401 | Each sequencer was its own zone, and the fault cut off two. Shards that were moving between the cells had replicas on both | The cells' sequencers share three zones |

**A sequencer that stayed unready for 60 s after a stall was not reproduced,** in 12 ordinary stall faults and in 19 of 500 ms in every second. In that stress run, ownership moved only 10 times: a fault that follows a room looks like an overload.
By reading, a running sequencer becomes unready only if its disk stalls or fails, or a replica needs a copy. Eviction does not affect readiness, and the peers' first connection is never forgotten. The process may also have exited.
The benchmark polls only the stalled node, so a disk that stalled under the whole machine would look the same. Now `/readyz` and the benchmark name the cause, and a change of the disk's health is logged.

As an operator would, `admin status` and `admin document` were run during stalls. They named the degraded and the vanished gateway, and put 492 of 508 ms on the owner, and 413 of 420 on the gateway. With a gateway of 0.2.0 the list says that it is
incomplete, and with only such sequencers the command fails and says why. While one of two gateways ran 0.2.0, a stalling owner was not evicted. `admin document` does not say that a document is missing.

### Second reading of the replaced tests

| Test | Change | Verdict |
|---|---|---|
| `pasteIsSavedInItsUploadTime` | 20 more edits by the other editor | As strict: the same bound under more load, and the rebase is still required |
| `DocumentCheckerTest` | Also expects the text check to fail; accepts an untyped entry | Stricter. Only an empty entry is accepted, and the test shows that another fails |
| `PresenceTest` | An answer after 1.5 s instead of 0.5 s | A new rate, bounded on both sides |
| `NegotiationTest`, `StorageFuzzTest` | The highest level; the streamed encoding | As strict |
| Conformance bounds | 15 s for stalls | Unchanged for the earlier faults. Too weak for stalls, as above |
| `DegradedNodesTest`, `OutlierDetectorTest`, `ProbedLinkTest` | Rewritten for the new rule | As strict, but the cap of each cell had lost its test. `DegradedNodeTest` has one again |
| The gateway selectors, `ClientConnectionTest` | Rewritten | Stricter: 1.05 s instead of 4 s, and the whole order |
| `FailoverTest` | A partition of 2 s instead of 10 | The longer one now closes sessions by design, and has its own test |
| `FairShareTest` | Waits for the first open | As strict: it fixes the order that the test assumed |
| The simulator's HTTP caller | Avoids the failed zone | Justified: two of its own timeouts of 2 s use up the bound. With both changes undone, 3 of 1,200 zone seeds failed, one of them above level 1. The Limits now name HTTP callers |
| The simulator's zone faults | Only at the highest level | **Weaker.** Level 1 runs again, with the idle readers' 8 s when the zone is silent |
| The SDK's `proxies.test.ts`, `cluster.test.ts`; `FakeSequencer` | 500 clients without the counting relays; waits for both copies; converts off its loop | As strict: the same assertions |

## Check of delegates, the archive and masked history

A model that wrote none of the product recorded SDK and HTTP clients under faults, and checked the record against guarantees.md, safety.md and archive.md. Every cluster shared
five overloaded cores, so **no latency bound was judged**. The faults were random and unseeded. **No run found a lost, duplicated or reordered edit, or a wrong answer.**

A *scenario* stops one replica until its owner delegates. It then stops all coordinators, a delegate and a second replica; or it returns an in-sync replica or a delegate to a snapshot
with its crash marker, or to an old or empty disk, while the third replica is stopped, sometimes during a drain. The other faults are overlapping kills, pauses, partitions and lost disks.

| Commit | Sequencers | Scenarios | Other faults | Entries | Deliveries | Violations | Oldest write missing after a restore |
|---|---|---|---|---|---|---|---|
| 2def8ead | 5 | 4 | 11 | 11,877 | 94,517 | 92, all from the outdated checker | 1.6 s |
| 5f74d50d | 6 in three zones | 6 | 22 | 19,223 | 149,006 | 0 | 1.4 s |
| 013cf7bb | 5, with 97 shard copies | 6 | 24 | 11,267 | 90,193 | 0 | No archive |
| 013cf7bb | 5 | 0 | 5 | 1,681 | 6,214 | 0 | 0.6 s, with the coordinators down for the last 25 s |
| 75771d79 | 5 | 4 | 11 | 8,138 | 62,978 | 0 | 0.9 s |
| 75771d79 | 5, snapshots only | 2 | 0 | 2,314 | 18,326 | 0 | No archive |

- **The outdated checker** deleted frozen documents without `frozenSeq` (47 reports) and knew no placeholders (45). It now accepts `*` only in an entry that precedes the token, and still compares copies exactly.
- **Without coordinators** and one sequencer, 120 of 120 probes read and edited their document.
- **Each restore** followed the destruction of a loaded cluster. Logs were prefixes of the record. Deletions, freezes, conflicts, names, revocations and ten imported Word files survived. `--document` with `--time` was exact in all four, and a whole cluster's `--time` in the first.
- **One room of 64 clients,** half on the SDK of 0.4.0, had slow links, pastes and offline editors without the history permission. With TLS (2def8ead) and without (013cf7bb), all copies converged: 9,852 edits, 34,010 masked deliveries, and no stored placeholder.
- **A stopped cluster of 0.4.0** gave the same 400 answers on 2def8ead, at levels 4 and 5. Within 13 minutes the sequencers' files, with zstd frames decompressed, had the text of 0 of 80 deleted documents and of 80 of 80 others.

One coordinator logged a ZooKeeper digest mismatch once, for a transaction made while it copied the leader's database. [It was harmless](bugs/copy-logs-digest-mismatch.md).
Not checked: S3, a process that resumes from a snapshot, unsynced writes, cells, and whether the scenarios detect a deliberately broken delegation rule.

## Check of comments, suggestions, tenants and holds

A model that wrote none of the product recorded SDK and HTTP clients during unseeded kills, pauses, drains and old or empty disks. Its own code checked that:

- each acknowledged edit, suggestion, comment and hold survives once and in order, and anchors keep their character;
- rejecting a suggester's suggestions undoes its entries, and a held document survives deletions;
- feeds and listings miss nothing, and no answer names another tenant or side.

| Commit | Sequencers, shards | Also | Faults | Entries | Comments | False reports |
|---|---|---|---|---|---|---|
| 7f503059 | 4, 16 | Archive restore | 15 | 8,268 | 3,235 | 6: spaces counted as suggested |
| 5099175b | 4, 16 | Rolling upgrade | 9 | 7,278 | 2,125 | 95: `frozenSeq` sent to 0.4.0 |
| 5099175b | 5, 1,024 | | 13 | 8,813 | 3,148 | 0 |
| 3700c25f | 3, 16 | Both | 10 | 7,790 | 2,299 | 0 |
| 3700c25f | 5, 64 | | 19 | 10,692 | 4,148 | 0 |
| 825b21e1 | 4, 16 | Both | 8 | 6,517 | 1,875 | 0 |

**No run found a product defect.** Another was aborted: its paused nodes got a signal when the launching shell exited. Without its 5 s allowance for the archive's lag, the checker reported 160 losses, so it can fail.

Holds, comments and the feed also survived bad blocks, a forced recovery, a backup and `--time`. Two documents that differed only in private threads gave equal answers, apart from IDs, times and generations.
Directed requests found:

| Finding | State |
|---|---|
| Suggesting on a version before `historyFrom` revealed a replaced image or list | Fixed in cab1b647 |
| A resume revealed deleted images and lists | Fixed in 520ca371, except for values set on an existing character |
| A suggester's format of its own insertion, concurrent with an acceptance, is accepted without a mark | Fixed; not yet a change of a format that is already suggested |
| An edit on a version before `historyFrom` gets a conflict that names earlier authors | Open |

Not checked: latency, partitions, cells, audit records, browsers, S3 and unsynced writes.

## Final check of 0.5.0

Model-labelled. A model that wrote none of the product wrote a recorder and a checker from the brief and the manual, with its own Delta composition. It recorded the SDK, the Java client and HTTP callers
on `cluster start --site-round-trip 15ms --cells 2`: six sequencers and 256 shards, with all nodes and clients on three cores. The faults were unseeded.
**No run found a lost, duplicated or reordered edit, or a wrong answer. Promise 4 fails for one kind of cut,** and a drain could place two replicas in one site.

| Promise | What the checker requires |
|---|---|
| 1, 2 | Each acknowledged insert is in the log once, under its number and between its neighbors. Nothing else is deleted, and no refused edit applies. Deliveries follow the log, copies equal its fold, and reads are linearizable |
| 3, 4, 5 | With one fault at a time: copies are current 2 s after a pause, each delivery takes at most 10 s, and the steady p99 is under 200 ms |
| Conflicts | A collision is listed with both wordings until it is dismissed, and never afterwards. Untouched numbers have no mark, and the SDK's marks equal the server's |
| Suggestions | Rejecting a suggester's suggestions undoes its entries. A concurrent acceptance and rejection leave one of the two texts, or a conflict that stops a freeze |
| Comments | Each is stored once and keeps its anchor. No other side gets a private one |
| `historyFrom` | No resume or read shows earlier text, links or authors, and earlier versions get 403 |
| Tenants, listing, change feed | No other tenant's ID appears, a listing is at most 5 s behind, and a cursor reaches every final state |
| Holds, freezes, `If-Match`, audit, DOCX | A held document survives a deletion, a frozen log ends at its hash, a conditional edit directly follows its version, an export has an audit record, and it gives equal bytes that import to the same text |
| Restart, archive | Logs, conflicts, comments, holds and freezes are equal after a kill of every node, and after a restore into a new cluster. `admin verify` passes |

The checker reported each of 21 corruptions, in two records. A fault is a kill, pause or cut of a node or a site, a drain, or an old or empty disk.

| Commit | Faults | Count | Entries | Result |
|---|---|---|---|---|
| fda2364b | On delegates, owners and coordinators, while a replica or its site is down | 35 | 12,449 | Passed |
| 2796908a | Overlapping | 31 | 12,973 | Passed. Its p99 of 247 ms included recoveries, so only runs with single faults judge that since |
| 6876431a | One at a time, of 19 kinds | 19 | 46,427 | **One delay of 13.4 s.** The other faults took at most 5.6 s, and the p99 was 181 ms |
| 6876431a | Drains and lost disks, with 1,206 shard copies | 13 | 34,746 | **Nine shards stopped.** After `force-recover`, all 133 reports followed from the new generation or the expired cursor |
| 8f320b86 | The leading coordinator's site receives nothing | 4 | 6,851 | **Delays of 8.8, 8.6, 19.5 and 9.2 s, and a p99 of 389 ms,** at a load average of about 160 |
| cae4cb14 | On delegates | 12 | 6,645 | Passed |
| cae4cb14 | Overlapping | 13 | 4,672 | Passed |
| d6d07fe9 | A drain beside a restarting sequencer, and then a site's empty disks | 3 | 5,888 | Passed, with a delay of 1.1 s and a p99 of 44 ms |
| d6d07fe9 | The leading coordinator's site receives nothing | 2 | | Stopped at a deadline, before its check. The sequencers had no coordinator for 3.5 and 4.8 s, at a load average of 35 to 65. The gateways logged **an edit of 14.6 s** in the second cut |

d6d07fe9 differs from cae4cb14 only in the fix of the drain. It was not the final code; see [the repeated check](#repeated-check-of-050).

- **A site that sends but receives nothing, if it has the leading coordinator.** The others notice after 1.5 s, but the sequencers then had no coordinator for 3.5 to 10.2 s, in seven cuts. No shard fails over meanwhile.
  The probable cause is that the other two elect that member again, and wait the 4 s of `INIT_LIMIT_TICKS` for it. The simulator has no ZooKeeper, so `SiteTest` cannot show this. It was [confirmed and fixed later](coordinator-pre-vote.md). The relay cuts bytes, not packets, so a real cut may differ.
- **[A drain lost a zone](bugs/drain-loses-a-zone.md),** and `admin status` reported a healthy cluster. The directed scenario planned two replicas in one site for 128 shards on cae4cb14, and for none on d6d07fe9.

| Other check | Commit | Result |
|---|---|---|
| A rolling upgrade from c90fd4fc with that commit's TypeScript SDK connected, through `raise-level 5` | cae4cb14 | Passed: 5,803 entries, and a delay of at most 337 ms |
| The same after a kill of every node, so that the new release opens the old one's files | cae4cb14 | Passed: 3,385 entries. In both, a first attempt on 2796908a had wrongly sent `?seq=` to gateways of 0.4.0 |
| `./lattice test upgrade`; `ReleaseFixtureTest` | 6876431a | Passed; 8 of 8 |
| The 109 reproductions of earlier testers, with five files adapted to 0.5.0 | 6876431a | 104 passed. Four need releases that are no longer supported. In one, `force-recover` refused to act just after two sequencers had been started on overloaded cores; the cause is not established, and it passed on d6d07fe9 |
| `cluster start`, `bench hot-room` and `--fault kill-owner`, from a clone and from the archive | 8f320b86, cae4cb14 | All six benchmarks were invalid for generator lag and missed promise 5, at load averages of 60 to 140. Promises 1 to 4 held |
| The same | d6d07fe9 | `hot-room` passed from both, with a p99 of 22 and 29 ms. `kill-owner` kept promises 1 to 4, but was invalid for generator lag: 627 ms with a p99 of 1,142 ms from the clone, whose cores the other run shared, and 24 ms with a p99 of 104 ms from the archive |

Not checked: the peak load, browsers, TLS, S3, partitions of single nodes, unsynced writes, memory snapshots, restores to a time, returned Word drafts, revocations under faults, erasure from disks, and `.ci/run`.

## Repeated check of 0.5.0

Model-labelled. Another model that wrote none of the product repeated that check on **d439a32a**, after changes to the coordinators, eviction, placement, client moves and the conflict detector.
**No run lost, duplicated or reordered an edit. One cut broke promise 4, and one dismissed conflict returned during a rolling upgrade.**

The recorder and checker are those above, with a comparison of the list against the manual and the changelog, and these additions:

- Faults of the leading coordinator: kills and pauses in a row, SIGTERM, old and empty disks, the loss of its quorum, and cuts of its site in each direction. A seed draws the faults, but not the workload.
- Revocations, which the coordinators store. Each acknowledged one must refuse its token after 1 s, during faults too, and after a kill of every node.
- Two offline SDK users in one clause: a move against a deletion, a number against its unit, and two words at one index must be marked and stop a freeze. Edits of separate clauses must not.

The checker reported each of 23 corruptions. A run had four cores, which other tests also used. "Load" is the load average of the 32-core machine.

| Seed | Faults | Count | Entries | Load | Longest delay | Steady p99 | Result |
|---|---|---|---|---|---|---|---|
| 9002 | One-way cuts, one at a time | 5 | 13,732 | 30 to 45 | 7.7 s | 53 ms | Passed |
| 9005 | The same, and kills, pauses and lost disks of the leader's site | 17 | 43,524 | 94 to 178 | 7.7 s | 61 ms | Passed |
| 9007 | One-way cuts, one at a time | 10 | 23,346 | 95 to 129 | **10.8 s** | 152 ms | **Broke promise 4;** no other violation |
| 9004 | Coordinator faults back to back, while owners are killed and paused | 40 | 12,734 | 122 to 189 | Not judged | Not judged | Passed, after the correction below |
| 9008 | Overlapping | 19 | 6,898 | About 120 | Not judged | Not judged | Passed |

Three defects were the test's own. In 9004, the repetition of a rejected edit got the documented `client_closed`, and the checker expected only the first attempt's 403. It now accepts that code for a repetition that must be refused, and the same record was checked again.
Seed 9006 ended without a check, because a fault looked for a leader while there was none. A rehearsal on 0f9d7fb5 passed `source` in the wrong shape, so its moves were unmarked; its 23 faults gave no other violation.

### An election through the relay can take 4 s longer

In 9 of 11 inbound cuts of the leader's site, edits waited 2.0 to 3.5 s. In the other two they waited 7.7 and 10.8 s, and the sequencers had no coordinator for about 5 s. A pause of that site took 7.7 s too.
The first guess was that [the pre-vote](coordinator-pre-vote.md) had failed. ZooKeeper's election log, which was on for the last two cases, shows otherwise:

1. The two connected members elect one of themselves.
2. The follower connects 2 to 4 ms before the winner leads, and so before its quorum port is open.
3. The relay accepts the connection and then closes it. The follower reads EOF and starts another election, which the winner does not join.
4. The winner waits the 4 s of `INIT_LIMIT_TICKS`, and a second election succeeds.

Without a proxy the connection is refused, which ZooKeeper should retry; that was not tested. In the cut of 10.8 s, most edits had arrived after 8 s, and those of the largest document (590 kB) took 3 s more.
On an idle cluster, 42 more such cuts had a new leader after 1.7 to 2.3 s. The other 20 single faults delayed edits by at most 4.6 s.

### A dismissed conflict returned during the upgrade

The rolling upgrade from c90fd4fc, with that commit's SDK connected and through `raise-level 5`, kept all 6,742 entries and delayed an edit by at most 1.5 s. Its steady p99 was **201 ms,** at a load of about 120.

One conflict was dismissed 2.3 s after its collision, and left the list. Three of four sequencers had been upgraded. The last one of 0.4.0, probably the owner, got SIGTERM 1 s after the dismissal. The next list had the conflict again, under a new ID, and it stayed.
**The cause is not established.** The new ID names the colliding entry, so the new owner probably checked that entry again, without knowing of the dismissal.
Four directed attempts, with 38 documents, did not reproduce it: a stopped upgrade, a rollback and a second upgrade, an old owner with new followers, and the same beside late edits.

### Other checks

| Check | Result |
|---|---|
| `cluster start` and `bench hot-room`, from a clone and from the archive of bd1f56a2, which has the code of d439a32a | The clone passed, with a p99 of 40 ms. The archive kept every promise, with 70 ms, but was invalid for a generator lag of 20.3 ms. The load was 60 to 90 |
| `--fault kill-owner`, from both | Both kept promises 1 to 4, and were invalid for generator lag: 77 ms with a p99 of 153 ms from the archive, and 178 ms with **a p99 of 479 ms** from the clone, whose cores another run shared |
| 69 of the 109 reproductions, among them all about coordinators and conflicts that need no unsupported release. Sequencers and gateways ran without the optimizing compiler | 67 passed. `ready-before-caught-up` ended at its start with an uncaught timeout, probably of its own `/readyz` probe, and passed once that was caught. `redline-crashes-sequencers` has no result: one of its preparing edits got 503 at a load of 110, and a second run got past those but was stopped at a deadline |

Product code changed after d439a32a. 8019e112, which adds [a fix of the detector](bugs/overridden-change-before-window.md), passed a run of 2,360 entries whose only fault was the final kill of every node.
The list of what was not checked is otherwise as above, except for revocations under faults.

A third model that wrote none of the product ran the same checker once on the final code, **aee94abc**: seed 9101 had **no violation** in 13,173 entries and 10,009 requests, under 56 overlapping kills, pauses and restarts of sequencers and sites, with 13 old and 9 empty disks.
That run had no cuts and no `force-recover`, so it does not cover 5a68e759, and its faults overlapped, so it judged no time limit.
That model also confirmed the correction for 9004: the rejected edit is not in the log, and the manual of 0.4.0 promises `client_closed` for a repeated invalid edit, although the manual at aee94abc only implies it.
