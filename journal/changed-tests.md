# Existing tests that the bug fixes changed

A model that wrote none of the changes read every changed line of the tests of 0.3.0. It ran only those of the `log` module.

| Tests | Change | Second reader's verdict |
|---|---|---|
| `VerificationTest.provenDiskDoesNotClearEarlierMark` | None, but [storage-4](bugs/storage-4.md) had made it vacuous: a mutant passed | Mended with a clean stop, and it detects the mutant |
| Three rollback and recovery tests | A kill had become a clean stop | Not needed; the kills are back |
| `RollbackTest.limitsPublicationsWhileReplicaIsDown` | 250 writes in 5 s instead of 50 | Less strict: a cost of commits that wait for those writes |
| `RestartClusterTest`, `CoordinatorRestartTest`, `DiskAgeTest`, `VerificationTest.crashMarker…` | A restart waits for a peer that is down | The old ones required the unsafe proof; the new ones demand less availability |
| `StorageTest.takesOverFromIntactReplicas…`, `VerificationTest.entriesOfEarlierEpoch…` | A clean stop in the setup | Needed; the assertions are unchanged |
| The gateway's `FailoverTest`, `RequestTest`, `MarkTableTest`, `OriginalCheckerTest`, `VersionComparisonTest`, the SDK's `undo.test.ts` and `conflicts.test.ts` | Other expectations | Each had asserted a bug |
| `BackupTest`, `RollbackSchedule`, `ModelCluster`, `paste-meaning.test.ts`, the fakes | More conditions | As strict or stricter |

After that review, the new test in `unloading.test.ts` failed in a loaded Firefox, which lost keys when its tab was closed by force. The SDK now also writes in `beforeunload`, and the test closes the tab as a user does.
Another model read that change: it was less strict. The forced close returned with the fix.

The same reader found three sentences of the docs that described an open bug as intended behavior. The promises were restored, and the bugs became known issues.
The SDK's frozen-gateway test already checks that a copy used that gateway.

## Changes after `a3ae0c29`

Another model, which wrote none of them, read the changed tests, oracles and limits. A verdict is from reading unless it reports a run.

| Test or limit | Change | Verdict |
|---|---|---|
| `ClusterRun`, conflict checks | 2 s, or [a time per pending check](simulation.md#the-limit-for-conflict-checks) | Looser, but the old limit contradicted `CheckPacer` and was no promise. A stall of 2 s still fails |
| `ClusterRun`, routes | 65 s, or the doubled return delay | The old limit contradicted the protocol of 0.3.0. Of about 10,400 seeds, 36 got the longer limit and none needed it. It would now also accept [return-delay-after-faults](bugs/return-delay-after-faults.md), which only the selectors' tests detect |
| `ConflictCheck` | Accepts [a conflict that ended within a larger mark](bugs/oracle-follows-joined-mark.md) | Narrow: the passage must have been marked when it ended. An owner that drops the marks of every fourth `seq` fails 35 of 300 seeds with either oracle |
| `GatewayLinkTest` | A true rolling restart, on slower links | The old one stopped all sequencers at once. The bound is the same |
| `RollbackTest.resumedOwnerThatCrashes…` | Rewritten with its fix | Stricter. The old body was run too, and passes |
| `VerificationTest.crashMarker…` | A crashed replica counts | That is the promise of 0.3.0. The old assertion remains for level 3 |
| `DamagedReplicasTest.noReplicaIsDiscarded…` | No forced recovery | Right: in a run with it, the shard had an owner and nothing to recover |
| `ClusterIdentityTest`, `TokenChangeTest`, `DocumentExportTest`, both selector tests, three pastes of `<del>` | Other input or expectations | Each had asserted a bug |
| `HistoryTest`, `ProvisionalOriginalTest`, `MarkPersistenceTest`, `OpenAndResumeTest`, the undo in `ConflictTest` | The setup supplies what the fix needs: a median time, an announcement, read access or the cluster's key | The same outcomes are required. They say nothing about a cluster without that input |
| `CommonPhraseTest` | Expects a mark that it had forbidden | Less strict, for [the safer of two promises](bugs/unrecognized-move.md) |
| `TwoTypistsTest` | The mark must end with the sentences, instead of never existing | Less strict, but the old one contradicted the test of `No Each Buyer` |
| The SDK's test of a redo | Freezes only once the mark has ended | A freeze may be refused until then. The other copy is now checked too |
| The editor's test of two undos | No sleep; polls for an empty panel | **Could pass before a mark arrived.** It now also requires a freeze. That was not seen to fail: an attempt to block dismissals still passed |
| `proxies.test.ts`, `token-renewal.test.ts` | The setup is repeated on a slow machine | The final assertions are unchanged. A client that opens while its best gateway is unlisted stays on another of its cell, which breaks no promise |
| `slow-transfers.test.ts` | A failing download ends in 250 s instead of 130 s | A cost: the gateway's limit of 120 s is gone, so the call is repeated once |
| `FanOutTest`, `short-partition.test.ts`, `resumed-selection.test.ts`, `restored-text.test.ts`, `unloading.test.ts`, `damaged-links.test.ts`, `http-streams.test.ts`, `SequencerDiskTest`, the fakes | Shorter intervals or more cases | As strict or stricter |

Four checks of the simulator were [corrected after failing seeds](bugs/simulator-false-failures.md).

## Checks that were loosened before release 0.3.0

| Check | Verdict |
|---|---|
| A lost zone at level 1: 8 s instead of 4 s | **Restored** to 4 s, which the idle heartbeat of 1.8 s permits. 3,000 seeds of that fault pass |
| A paused gateway: 10 s instead of 3 s | **Tightened** to 3.5 s. 3 s contradict the 3.3 s for which an idle reader waits, but 10 s did not check those. 3,000 seeds of that fault keep the bound |
| HTTP edits get 2 s more | Right: that is the simulated caller's own retry timeout. Without it 11 of 1,100 seeds fail, all with a fault of a gateway |
| The HTTP caller avoids the zone that failed it | Right: a random caller can pick silent gateways any number of times, as the Limits say. Without it 11 of 3,252 zone seeds fail |
| The time to reach a cell starts after the last probation | Right: a gateway on probation must refuse clients |
| Conformance exempts direct HTTP senders at a slow gateway, and waits for probations | Only callers that cannot be moved are exempt, and only from that fault's p99. The wait follows the documented doubling |
| The token tests type `R ` instead of `R` | Right: the old input fused two words |
| The browser benchmark pauses around its forced collection | Right: the benchmark causes that pause itself, and natural collections are still timed |
| The SDK's work per entry may double | Looser, but no promise. The absolute limit and the 1.25 times for CPU remain |
| 500 clients without relays; `FakeSequencer` converts off its loop; a longer timeout for property tests | The same assertions |

The gaps in coverage were not closed by this reading: the rules that only scripted tests cover, the conflict drivers that were not kept, Safari, mobile keyboards and real Word markup, and the benchmarks that were not repeated.

## Fixes of release 0.3.0 that had no second reader

They are listed in [promise-check](promise-check.md), and were only read.

| Commits | Verdict |
|---|---|
| `b2d77e21` | **Was wrong:** it answered another delta with the same inserted text, or one too costly to compare, as saved. `ResendComparison` has since replaced it |
| `70915971`, `93673d9d`, `d07e33d3`, `11b20fde`, `f157fdbf` | No defect found. Routes are advice, so equal keys cost only time. Only the simulator tests `11b20fde` |
| `34a457ec`, `08320ee9`, `493e4156`, `63c238d0`, `50ab79ca` | No defect found |
| `12c24353` | ZooKeeper 3.9.6 reads that property. No test detects its removal |
| `95e73006` | Incomplete: 30 s between losses do not prove a return. [Since fixed](bugs/return-delay-after-faults.md) |
| `49c7fe8e`, `768b1de3` | The first is stricter. The second is right: the old fault cut off two zones |

## The other files, and changes up to `4c95bb32`

A further model, which wrote none of them, read every other test and fixture that has lost lines since `672cf1ba`, and all changes of tests after `794f4889`. Its own repairs have had no second reader.

| Test or fixture | Change | Verdict |
|---|---|---|
| `concurrent-lines.test.ts` (`4c95bb32`) | Accepted any wordings | **Restored.** With a stopped clock it requires the exact passage and no wordings. A second case is always late, and requires the exact wordings |
| `ForcedRecoveryTest` | Repeated the recovery of sequencers for a minute, whatever the error | **Restored.** It waits until the survivor reports its log, and the first command must succeed |
| The editor's `conflicts.test.ts`, two undos | The sleep is gone. It polls for the freeze and the empty panels | It rejects a mark that stays, but accepts one that [is made and then dismissed](bugs/undo-leaves-false-mark.md). With stalls, crossing undos showed such a mark for 0.2 s in 10 of 13 runs, so a single check would race it |
| `line-formats.test.ts`, the editor's `format-gaps.test.ts` (`a9d0875b`, `f3dd9383`) | An expected failure became a cluster test | It requires the exact mark, but no longer fixes the log's order. **Restored** by the SDK's `format-gaps.test.ts`, whose two orders fail without the SDK's part of `f3dd9383` |
| `LineFormatComparisonTest`, `CheckBacklogLimitTest` (`ac81d133`) | Only new cases | Nothing is loosened |
| `LocalClusterTest` (`57b94ebf`) | Also deletes the manifest | The same assertions. `SequencerDiskTest` covers a damaged `CURRENT` file alone |
| `ConcurrentChoiceTest`, `DocumentHistoryTest`, `ConflictTest`, the SDK's two `conflicts.test.ts` (`b9f65088`) | Tests of a reverted fix were deleted | Its bugs are expected failures again, and the oracle rejects every unsubmitted entry. The recovered choice lost its check for no open conflict, which must return with a fix |
| `DiskProofTest` | Deleted with its class | It required the unsafe proof. `CoordinatorRestartTest` requires the wait |
| `MembershipTest` | The harness writes the forced record | The same assertions. The command now chooses the shards, which `ShardRecoveryPlannerTest` checks |
| `AdminDecisionsTest` | One test moved to `ShardRecoveryPlannerTest` | Stricter |
| `OriginalReportTest` | Also expects the request for line formats | Still exact bytes |
| `DecoderFuzzTest` | The inputs have the fields of level 4 | As strict: the same count and seed |
| `GatewaySelectorTest`, `gateway-selector.test.ts` | A return separates two losses, instead of a time | The same bounds |
| `clipboard.test.ts`, `focus.test.ts` | `<del>` has a `datetime` | The same assertions. A plain `<del>` has its own test |
| `SimulatedCoordinator` | Reports other tables' changes before an applied write | Fewer schedules, by the new contract of `MetadataStore`, which `ZooKeeperMetadataStoreTest` checks for one session. It also reports changes made between the write and its answer, which the contract does not promise |
| `SimulatedLink`, `SimulatedStore`, `SortedMapSnapshot` | Model read progress, preserved links and lost ranges | More faults. Only the new record of lost ranges is never corrupted |
| `Fault`, `SingleFaultSchedule` | Lower bounds | Stricter |
| `StoredFormatTest`, `ClusterReleasesTest`, `ZooKeeperMetadataStoreTest`, `DegradedNodesTest`, `RevocationRelayTest`, `MemberMonitorTest`, `entry-cost.test.ts`, `indexed-db-store.test.ts` | New cases and signatures | The old assertions and `format-1.zip` are unchanged |
| `LauncherHeapTest`, `RedlineTest`, `ReplicaAnswersTest`, `HistoryBenchmark`, `BatchScenario`, `DocumentHistory`, `SequencerHost`, `TestEnsemble`, `GatewayFixture`, `RecordingApplier`, `FakeGateway`, `FakeLog`, `fake-cluster.ts`, `fake-gateway.ts`, `fake-log.ts` | Moved or extended helpers, and new signatures | No check changed |

### Timing in browser tests

`concurrent-lines`, `concurrent-drafting` and `unsaved-edits` pass in Chromium with a stall of 2.3 s within and after each typed text. Two other stalls each failed a test, which now passes with that stall:

- 2.3 s between keys split the undo step of "undoing Enter". Its clock is now stopped.
- 2.3 s for `editor.json` kept a page of `unsaved-edits` on the second gateway. Its two tests of that move now remove the request's timeout.

Two dependencies remain: "two sentences that are typed at one index" types in real time, and the page waits only 2 s for IndexedDB before it moves to the first gateway.

## From `4c95bb32` to `b146c3ec`

Three model testers read these changes, and ran none.

| File | Verdict |
|---|---|
| `ProvisionalOriginalTest` | **Weaker, and not restored.** See [the bug](bugs/freeze-times-out-among-typists.md), which the new inputs of `NegotiationTest` also avoid |
| `CommonPhraseTest` | **Reversed.** It now requires a mark, on another sentence |
| `ClusterRun` | **Looser.** It adds 500 ms for each change of owner, without a cap |
| `RollingRestart`, `SimulatedCluster` | Slightly looser, and justified: the only gateway's restart is deferred |
| `unsaved-edits.test.ts` | The same assertions, with the timeout of 2 s disabled |
| `LineFormatComparisonTest`, `format-gaps.test.ts`, `lost-formats.test.ts` | As strict. Bold text and range edges now expect a mark |
| `closing-call.ts` | The same limits. It acknowledges any number of empty carriers |
| `SecretRotationTest` | As strict, now for an offline client |
| `concurrent-lines.test.ts`, `reverted-marks.test.ts`, `slow-transfers.test.ts`, `MarkPersistenceTest`, `ForcedRecoveryTest` | Stricter |

The simulator's checks in `129516e5` (looser), `eddf732b` and `e7796496`, and every change after `b146c3ec`, have had no second reader.
