# known-in-0.4.0: the fix and the test of each bug that testers found in release 0.4.0

A model that wrote none of the fixes compared that list with the code, and found each named test in the suites. Some bugs had no entry, because a redesign removed their whole kind; their row is their entry.

| Bug | Fix | Test |
|---|---|---|
| A lost coordinator write during a move lost edits | [record-versions-reused](record-versions-reused.md), [lost-step-of-move](lost-step-of-move.md) | `VersionReuseTest`, `LostMoveTest` |
| A format was lost while another user chose a wording | [Declared edits](../sdk-declarations.md): the choice keeps it, or is marked | "a choice keeps a concurrent format" in `resolving.test.ts`, `RepeatedChoiceTest` |
| A resumed coordinator lost revocations | [coordinators-lose-revocation](coordinators-lose-revocation.md) | `RevocationRelayTest` |
| Offline Backspaces in `2500` and `120` vanished under a replacement, unmarked | [Declared edits](../declared-edits.md) | That text in `concurrent-edits.test.ts` and `concurrent-drafting.test.ts` |
| Edits between a network cut and its detection gave `$9501,200`, without wordings | The same | "edits between a network cut and its detection keep both wordings" |
| Two HTTP callers saved one wording twice | [A repair by the owner](../conflict-worker.md) | `RepeatedChoiceTest` |
| Text landed in another user's line | [undo-joins-added-line](undo-joins-added-line.md), [words-land-in-new-last-line](words-land-in-new-last-line.md) | `undo.test.ts`, `concurrent-edits.test.ts` |
| An undo and redo, or corrected typos, left false marks | [Declared edits](../declared-edits.md) | "an undo and its redo leave no mark…", "typing at one index, with typos…", `slow-links.test.ts` |
| An offline dismissal was lost | [offline-dismissal-lost](offline-dismissal-lost.md) | `resolving.test.ts` |
| A closing call's conflict list took seconds | [One detector per document](../conflict-worker.md) | `DetectorLimitsTest`, `ConflictTest.listsAConflictThatFollowsALongBacklog`. They count work; [the times](../detector-cost.md) are from a benchmark |
| Three wrong credits in redlines | [A format](redline-credits-inherited-format.md), [a deletion](redline-credits-deletion-to-restorer.md), [a level](redline-joins-unrelated-clauses.md) | `DeclaredCreditsTest` |
| Pastes lost references, meaning or numbers | [paste-loses-references](paste-loses-references.md) | Six files, which it names |
| A refused freeze succeeded under the same key | [idempotency-key-hashes-spacing](idempotency-key-hashes-spacing.md) | `RetriedWriteTest` |
| The token stayed in the URL | [token-stays-in-url](token-stays-in-url.md) | `copying.test.ts` |
| A frozen document was deleted silently | [frozen-document-deleted-silently](frozen-document-deleted-silently.md) | `DeletionTest` |
| A viewer read text from between its tokens | [viewer-reads-text-between-tokens](viewer-reads-text-between-tokens.md) | `MaskedResumeTest` |
| A coordinator's stalled disk was unreported | [coordinator-disk-stall-unreported](coordinator-disk-stall-unreported.md) | `DiskProbeTest` |
| 8,192 shards collapsed | [many-shards-collapse](many-shards-collapse.md) | `PendingReportsTest`, `ShardCountTest` |
| Witness records filled the coordinators' disks | [coordinator-disks-fill](coordinator-disks-fill.md) | `ZooKeeperMetadataStoreTest` |
| 5,000 viewers stalled an owner | [audience-stalls-owner](audience-stalls-owner.md) | `ParticipantListTest` |
| A renewed certificate was not loaded | [renewed-certificate-not-loaded](renewed-certificate-not-loaded.md) | `ClientTlsTest` |
| Coordinators needed reverse DNS | [coordinators-need-reverse-dns](coordinators-need-reverse-dns.md) | **None in a suite** |
| Each deletion rewrote 58 MiB | [bulk-erasure](../bulk-erasure.md) | `StorePurgerTest` |
| Importers delayed keystrokes | [imports](../imports.md) | `ImportQueueTest` |
| Load balancers' limits, `noexec` and a slow key set | [deployment-defaults](deployment-defaults.md) | `load-balancers.test.ts`, `JwtVerifierTest`. **None for `noexec` or nginx's streams** |
| ZooKeeper 3.9.6, and its digest mismatch | Version 3.9.7, and [copy-logs-digest-mismatch](copy-logs-digest-mismatch.md) | `DatabaseCopyTest` |
| `reconnect-storm` read snapshots | [conflict-checks-read-snapshots](conflict-checks-read-snapshots.md) | `ReconnectStormTest`, `ConflictTest` |
| With a site down, a coordinator's restart stopped editing | [Delegates](../delegates.md). **A cluster of three sequencers keeps this limit** | `DelegationTest` |
| The editor's small faults | [editor-small-faults](editor-small-faults.md), [paths](deployment-defaults.md), [names](panel-shows-user-ids.md), [carets](carets-while-mouse-is-held.md), [the undo of Enter](caret-after-undo-of-enter.md) | Each entry names them |
