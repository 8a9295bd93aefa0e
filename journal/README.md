# Journal

One entry for each design decision: the problem, the options with their measurements, what failed, and the choice. Figures are those of the
time of writing; [docs/](../docs/README.md) has the current ones. [bugs/](bugs/README.md) has one entry for each bug, and [changed-tests](changed-tests.md) the review of the tests that their fixes changed.

## Replicated log

| Entry | Subject |
|---|---|
| [log-and-lease-choice](log-and-lease-choice.md) | Ratis, JRaft, BookKeeper and ZooKeeper sessions, measured against a purpose-built log with leases granted by replicas |
| [log-leases-and-handover](log-leases-and-handover.md) | Fast failover without spurious owner changes: the lease clock, handover and membership changes |
| [log-storage-and-repair](log-storage-and-repair.md) | Journal compaction, catch-up, shard copies, and detecting old disks |
| [shard-copies](shard-copies.md) | What adding, draining and repairing a sequencer cost other documents; smaller chunks and an adaptive pace |
| [log-flush-interval](log-flush-interval.md) | The interval between group commits: latency against CPU |
| [segment-journal](segment-journal.md) | Preallocated segment files instead of RocksDB for the journal |
| [store-without-wal](store-without-wal.md) | Running RocksDB without its write-ahead log, so that a power loss leaves no gap |
| [scrub](scrub.md) | Finding bad blocks in data that nobody reads |
| [compressed-values](compressed-values.md) | Compressing a contract once for all replicas and the archive; what limits imports and restores |
| [imports](imports.md) | Creating documents in bulk without delaying keystrokes; the store's compaction settings |
| [bulk-erasure](bulk-erasure.md) | Compacting thousands of deleted documents off the disks |
| [spin-model](spin-model.md) | Checking every schedule of a small shard: five losses that it found, and what each rule protects |
| [delegates](delegates.md) | Commits without the coordinators while a replica or a site is down |
| [relayed-positions](relayed-positions.md) | Such a commit in one round trip between sites, and the replacement of slow delegates |
| [returning-node](returning-node.md) | How fast a returning node gets its shards and its part in commits back |
| [witnesses](witnesses.md) | Detecting a machine that returned to a snapshot |

## Coordination and operations

| Entry | Subject |
|---|---|
| [coordinator-client](coordinator-client.md) | A new ZooKeeper session after each failure, instead of reconnection; the cost of many reconnections under TLS |
| [coordinator-disks](coordinator-disks.md) | Preventing a coordinator with an old or empty disk from losing a write |
| [coordinator-pre-vote](coordinator-pre-vote.md) | Keeping a coordinator that can send but not receive out of the election |
| [placement](placement.md) | Balancing replicas, ownership and load, with hysteresis |
| [drain](drain.md) | Which replicas move when a sequencer of a cell is drained or removed |
| [editor-assets](editor-assets.md) | Loading the editor during a rolling upgrade, and while its gateway is down |
| [replica-ring](replica-ring.md) | How many peers a sequencer replicates with: commit latency against the spread of a failover |
| [backup](backup.md) | Online backup, restore, replica verification and generations |
| [archive](archive.md) | The continuous archive: two archivers without a lock, lag under faults, and what limits a restore |
| [feature-levels](feature-levels.md) | Changing stored formats and protocols during a rolling upgrade |
| [degraded-nodes](degraded-nodes.md) | One outlier rule that takes the work from a slow node |
| [noisy-hosts](noisy-hosts.md) | Commits among stalling sequencers: when to ask a witness, and thread priorities |
| [many-shard-failover](many-shard-failover.md) | A failover with 8,192 shards: edited shards first, and batched requests to the coordinators |
| [site-faults](site-faults.md) | Slow, lossy, one-way and flapping links between sites; evictions that caused evictions |
| [short-cells](short-cells.md) | Why a busy cell that is short of a sequencer evicts no loaded one |
| [eviction-cost](eviction-cost.md) | Why an overloaded cell no longer evicts its nodes in turn |
| [judging-nodes](judging-nodes.md) | Noticing stalls and loss, evicting the worst node, and probing within cells |
| [latency-split](latency-split.md) | Measuring the latency that users get, and dividing it among client, gateway, owner and replicas |
| [cells](cells.md) | Groups of sequencers and gateways, routing by document, and co-location |
| [client-moves](client-moves.md) | When a gateway moves or redirects clients, and a collapse that moves caused |
| [fair-shares](fair-shares.md) | A share of memory and threads for each user's large requests |
| [contract-structure](contract-structure.md) | Numbering, references, tables, notes and images as attributes of one flat sequence |
| [docx-conversion](docx-conversion.md) | Importing Word files without changing their meaning, in bounded memory, and exporting the same bytes every time |
| [suggestions](suggestions.md) | Tracked changes as attributes, how the owner enforces the role, and the comparison of a returned Word file |
| [suggestion-races](suggestion-races.md) | Concurrent decisions, rejections that leave nothing, and drafts that another program has saved |
| [archive-faults](archive-faults.md) | The archive under failed reads, clock steps and two archivers; pacing imports |
| [revocations-at-owners](revocations-at-owners.md) | Why owners check revocations too, and when one counts as confirmed |

## Transformation, sequencing and history

| Entry | Subject |
|---|---|
| [transform-fast-path](transform-fast-path.md) | Transforming keystrokes as packed integers |
| [lazy-bridges](lazy-bridges.md) | Eager or lazy bridges for pipelined edits |
| [insert-ties](insert-ties.md) | Keeping each person's text contiguous when several type at one position |
| [hot-room-collapse](hot-room-collapse.md) | Why a room of 1,500 typists collapsed, and transforming by blocks |
| [large-edits](large-edits.md) | Transforming an edit of 200,000 components in a hot document |
| [large-creations](large-creations.md) | Creating, pasting and opening megabytes without stalling other documents |
| [cold-opens](cold-opens.md) | The round trips and the CPU of opening a stored document |
| [idle-cost](idle-cost.md) | The CPU of idle coordinators, and heartbeats between cells |
| [cold-loads](cold-loads.md) | Loading a document for its first keystroke |
| [document-rope](document-rope.md) | The immutable rope, and the limit on formatting |
| [lowest-level](lowest-level.md) | Servers run only from feature level 4, and a stopped cluster raises itself |
| [sequencer-cpu](sequencer-cpu.md) | Where a sequencer's CPU goes under real typing, and what each change gained |
| [sequencer-hot-path](sequencer-hot-path.md) | The owner's CPU per edit: garbage collection, rope copies and cache misses |
| [document-storage](document-storage.md) | History chunks and two tiers of snapshots |
| [generations](generations.md) | New generations after a recovery of the coordinators; HTTP requests that name none |
| [history](history.md) | Redlines, versions by time, freezing, and purging deleted text |
| [redline-net-difference](redline-net-difference.md) | Redlines as a net difference in whole words |
| [detector-segments](detector-segments.md) | The conflict detector as a function of the log, and its budget per node |
| [repair-rule](repair-rule.md) | When the owner may delete a second copy |
| [metered-edits](metered-edits.md) | Charging the work of edits and suggestions where it is spent |
| [comment-turns](comment-turns.md) | Bounding the work of comments and masks |

## Gateway

| Entry | Subject |
|---|---|
| [flush-tick](flush-tick.md) | Batching a hot document's edits at the gateway or at the owner |
| [reconnect-storm](reconnect-storm.md) | Admitting 10,000 reconnecting clients, with and without TLS, and those of a lost site |
| [rolling-restart](rolling-restart.md) | Moving a stopping gateway's clients without a pause, and filling it again |
| [overload](overload.md) | A saturated gateway that accepted nobody, rolling restarts, and slow readers in the kernel |
| [overload-recovery](overload-recovery.md) | Recovery from overloads, evictions under bulk work, and repeats of unexplained runs |
| [load-balancers](load-balancers.md) | nginx and HAProxy configurations that notice a paused gateway |
| [history-from](history-from.md) | Masking by what the shared version has, hidden authors, and what stays visible |
| [listing-and-change-feed](listing-and-change-feed.md) | Listing and a change feed without a stored index; cursors for 8,192 shards |
| [holds-and-audit](holds-and-audit.md) | Legal holds, audit records and conditional writes |
| [http-streams](http-streams.md) | A transport for proxies that block WebSockets |
| [version-access](version-access.md) | One check for every request that reaches a past version |
| [repeated-requests](repeated-requests.md) | Repeated requests whose checks are in the gateway |
| [cursor-slots](cursor-slots.md) | Bounding and copying the stored parts of the feed's cursors |
| [encrypted-template-entries](encrypted-template-entries.md) | Keeping the texts of a Word file's deleted parts from later readers |

## Clients and editor

| Entry | Subject |
|---|---|
| [java-client](java-client.md) | One Java client for applications, the simulator and the load generator |
| [editor-structure](editor-structure.md) | Tables as marks on flat lines, references, search, and what they cost per frame |
| [sdk-entry-cost](sdk-entry-cost.md) | The TypeScript SDK's CPU per received entry |
| [sdk-declarations](sdk-declarations.md) | What the SDK declares: addresses in undo steps, dismissals as edits, and their cost |
| [sdk-schedules](sdk-schedules.md) | Random schedules through the real SDK and simulated servers, and their oracle |
| [sdk-unsaved-edits](sdk-unsaved-edits.md) | Applying unsaved edits exactly once after a reload or a crash |
| [transfers-and-late-edits](transfers-and-late-edits.md) | One path for late edits, one size for small ones, and why transfers in parts stay separate |
| [slow-links](slow-links.md) | Transfers that time out by progress, and late edits |
| [comparing-gateways](comparing-gateways.md) | Clients that move to a faster gateway |
| [concurrent-opens](concurrent-opens.md) | Opening many documents at once without falling back to HTTP streams |
| [gateway-selection](gateway-selection.md) | A lost zone and its return: one ranked list, staggered attempts, browsers; a gateway's wrong clock |
| [conflict-detection](conflict-detection.md) | The detector in the SDK of 0.2.0, since replaced |
| [conflict-checks](conflict-checks.md) | Comparing real versions on the owner: originals, wordings and marks |
| [conflict-review](conflict-review.md) | An independent review in three browsers and by seeded negotiations, its fixes, and what remains |
| [id-links](id-links.md) | Text that repeats other text under new IDs, and the misses of the searches after it |
| [declared-edits](declared-edits.md) | The detector: outlines, identities, text that nobody wrote, each rule's gain, and the earlier detector beside it |
| [conflict-worker](conflict-worker.md) | Running the detector on the owner: when a check is due, lazy checkpoints, freezes, level 4 |
| [level-4-conflicts](level-4-conflicts.md) | Provenances and checkpoints in records that release 0.4.0 stores and never reads |
| [takeover-cost](takeover-cost.md) | What loads and conflict checks read after an owner change, and more frequent snapshots |
| [thread-activity](thread-activity.md) | Who still sees a thread whose text is hidden |
| [comments](comments.md) | Ranges by replay instead of attributes, and private threads that leave no trace |
| [distant-edits](distant-edits.md) | Checking only the edits that are near another, from memory |
| [detector-cost](detector-cost.md) | The CPU and garbage of the detector in a busy room, replacing a window without a replay, and the causes of false marks |
| [sequencer-live-heap](sequencer-live-heap.md) | Why conflict windows filled the heap at the peak, what replays them, and three limits that were rejected |
| [editor-binding](editor-binding.md) | The caret and input method composition under remote edits |
| [declared-sources](declared-sources.md) | What the editor and the Java client declare, and how redlines use it |
| [editor-stale-state](editor-stale-state.md) | Stale view state, and edits that the user did not make |
| [editor-page-states](editor-page-states.md) | The editor page's origin and token |
| [editor-review](editor-review.md) | An independent review of the editor with scripted sessions |
| [editor-intent](editor-intent.md) | Cancellation, focus, moving whole lines, pastes, and names in the history |
| [paste-comparison](paste-comparison.md) | Comparing a paste with the clipboard's plain text, and clause numbers before and after it |
| [editor-frame-cost](editor-frame-cost.md) | Keystroke-to-paint latency with 300 typists |
| [editor-closing-call](editor-closing-call.md) | Frames in a closing call: why remote keys waited, groups of lines as slots, and what marks cost the SDK and the owner |
| [editor-room-latency](editor-room-latency.md) | Keystroke to paint with tables, suggestions and comments, and in a closing call of 10 minutes |
| [editor-structure](editor-structure.md) | Tables as marks on flat lines, references, search, and what they cost per frame |
| [sdk-entry-cost](sdk-entry-cost.md) | A constant cost per entry in a closing call: undo as spans, and watched words |
| [sdk-resubmission](sdk-resubmission.md) | One path for refused edits, in a live document and in a recovery |

## Performance

| Entry | Subject |
|---|---|
| [baseline](baseline.md) | The first complete version, against which later ones are measured |
| [performance-0.1.0](performance-0.1.0.md) | Every measurement of release 0.1.0 |
| [load-generator](load-generator.md) | Simulated typists, and a checker that is independent of the transformation code |
| [jvm-settings](jvm-settings.md) | Compiler, heap and allocator flags |
| [soak](soak.md) | Heap growth over 30 minutes: garbage that G1 never marked, and the bounds of what is live |
| [cold-start](cold-start.md) | Why 0.2.0 lost capacity, and what shortens the first seconds of load |
| [aot-cache](aot-cache.md) | What JDK 25's AOT cache gains for a node that cannot warm up |
| [jit-warmup](jit-warmup.md) | Compiling the edit path before a node joins |
| [wakeup-cost](wakeup-cost.md) | Latency against CPU in a room, and the client's window |
| [presence-list](presence-list.md) | A list of participants on the owner instead of keepalives and introductions, and fewer heartbeats |
| [gateway-writes](gateway-writes.md) | Heartbeats, shared writes, audiences and TLS, and why the sends with edits remain |
| [gateway-roofline](gateway-roofline.md) | Packets per keystroke, delays by document, slow commits, and why gateways stay at 3 cores |
| [batching-controller](batching-controller.md) | One controller that sets batching from a CPU budget and the measured queueing delay |
| [handover-at-peak](handover-at-peak.md) | Each step of an owner change under load: deferred subscriptions, standby versions, and the pace of a restart |
| [peak-on-real-machines](peak-on-real-machines.md) | Peak load on a cluster: packet cost, open storms, faults, rolling restarts and 1,000 machines |
| [thousand-machines](thousand-machines.md) | Two runs on 1,000 machines, their rehearsals, and what grows with the count of nodes |
| [reference-cluster](reference-cluster.md) | 0.3.0 at the peak beside the floor, its faults and upgrade, and the closing call on real machines |
| [where-the-time-goes](where-the-time-goes.md) | The whole peak in three sites with TLS: each phase beside its limit, and why the slowest machines were slowest |
| [three-site-peak](three-site-peak.md) | The peak on real machines after the speed work, beside the floor, and what limited it |
| [performance-0.2.0](performance-0.2.0.md) | The superseded measurements of 0.2.0 on 110 server cores |
| [performance-0.5.0-development](performance-0.5.0-development.md) | Figures of development builds of 0.5.0 that were not repeated, and the layouts of earlier releases |
| [performance-0.3.0](performance-0.3.0.md) | The measurements of 0.3.0 and 0.4.0: the peak and its faults in one site, 1,000 machines, closing calls and redlines |

## Verification

| Entry | Subject |
|---|---|
| [repeatable-ci](repeatable-ci.md) | Cores of its own for each suite, fixed seeds, and the search for flaky tests |
| [simulation](simulation.md) | The deterministic cluster simulator, the defects that it found, and mutation tests of it |
| [sequencer-test-strength](sequencer-test-strength.md) | Mutation tests of the sequencer's rules |
| [code-review](code-review.md) | Defects in the adapters and resource limits that the simulator cannot reach |
| [manual](manual.md) | Arranging the manual by reader, and where each kind of fact belongs |
| [real-client-benchmarks](real-client-benchmarks.md) | The SDK and a browser in the benchmark, the closing call, and a text check for overlapping deletes |
| [local-sites](local-sites.md) | Three sites on one machine: the relays, their accuracy, and a first lost site |
| [leads-after-0.5.0](leads-after-0.5.0.md) | Unconfirmed suspicions of the testers |
| [promise-check](promise-check.md) | The independent black-box check of the promises, and its runs |
