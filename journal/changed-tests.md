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

A further model, which wrote none of them, read every other test and fixture that has lost lines since `672cf1ba`, and all changes of tests after `794f4889`. Testers read its own repairs for the next section.

| Test or fixture | Change | Verdict |
|---|---|---|
| `concurrent-lines.test.ts` (`4c95bb32`) | Accepted any wordings | **Restored.** With a stopped clock it requires the exact passage and no wordings. A second case is always late, and requires the exact wordings |
| `ForcedRecoveryTest` | Repeated the recovery of sequencers for a minute, whatever the error | **Restored.** It waits until the survivor reports its log, and the first command must succeed |
| The editor's `conflicts.test.ts`, two undos | The sleep is gone. It polls for the freeze and the empty panels | It rejects a mark that stays, but accepts one that [is made and then dismissed](bugs/undo-leaves-false-mark.md). With stalls, crossing undos showed such a mark for 0.2 s in 10 of 13 runs, so a single check would race it |
| `line-formats.test.ts`, the editor's `format-gaps.test.ts` (`a9d0875b`, `f3dd9383`) | An expected failure became a cluster test | It requires the exact mark, but no longer fixes the log's order. **Restored** by the SDK's `format-gaps.test.ts`, whose two orders fail without the SDK's part of `f3dd9383` |
| `LineFormatComparisonTest`, `CheckBacklogLimitTest` (`ac81d133`) | Only new cases | Nothing is loosened |
| `LocalClusterTest` (`57b94ebf`) | Also deletes the manifest | The same assertions. `SequencerDiskTest` covers a damaged `CURRENT` file alone |
| `ConcurrentChoiceTest`, `DocumentHistoryTest`, `ConflictTest`, the SDK's two `conflicts.test.ts` (`b9f65088`) | Tests of a reverted fix were deleted | Its bugs became expected failures again, and the oracle rejects every unsubmitted entry. The recovered choice lost its check for no open conflict, which returned with its fix |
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
| `ProvisionalOriginalTest` | Lost a case, which [its fix](bugs/freeze-times-out-among-typists.md) has **restored** unchanged |
| `CommonPhraseTest` | **Reversed.** It requires a mark, on another sentence. The old case is an expected failure: see below |
| `ClusterRun` | Added 500 ms for each change of owner, without a cap. **Restored** by `b7448e67` |
| `RollingRestart`, `SimulatedCluster` | Slightly looser, and justified: the only gateway's restart is deferred |
| `unsaved-edits.test.ts` | The same assertions, with the timeout of 2 s disabled |
| `LineFormatComparisonTest`, `format-gaps.test.ts`, `lost-formats.test.ts` | As strict. Bold text and range edges now expect a mark |
| `closing-call.ts` | The same limits. It acknowledges any number of empty carriers |
| `SecretRotationTest` | As strict, now for an offline client |
| `concurrent-lines.test.ts`, `reverted-marks.test.ts`, `slow-transfers.test.ts`, `MarkPersistenceTest`, `ForcedRecoveryTest` | Stricter |

## After `b146c3ec`

A model that wrote none of them read every test, fixture and simulator check that lost lines up to `abd5d54f`, and the earlier changes that are named by commit. Its own repairs only add cases.

### Weaker

| File | Verdict |
|---|---|
| `CommonPhraseTest` (`1dc65e06`, `6f1ecf3b`) | **Weaker against false marks.** The first commit made `marksADeletedWordInAWhollyRewrittenSentence` an expected failure, so a deleted `not` returned unmarked. The second **restored** it unchanged. [No comparison of words also passes](bugs/common-word-marks-unrelated-clause.md) `marksNoWordInASentenceThatSharesNoOther` and `…OnlyModalWords`, which are now expected to fail, the latter for one word instead of three. `Audits of the Buyer` requires a false mark that it had forbidden |
| `ConflictCheck` (`eddf732b`, `e7796496`) | **Looser in what counts as a join:** also a mark of the same range with more users or a known text, any cut instead of the first, and an empty mark that is filled. Stricter in that the joined mark must pass the check itself. The passage must still have been within an open mark, and the old form [failed on chance matches with padding](bugs/oracle-follows-joined-mark.md). An owner that drops the marks of every fourth `seq` fails the same 25 of 300 seeds with either form |
| `SimulatedCoordinator` | A rollback resets every reported key at once. The real store resets only changed or absent keys, and only after it reconnects. Only scripted tests roll back, and `ReportedRecordsTest` checks the real filter |
| `undo-after-remote-change.test.ts` (`fedcd9cd`) | Two more actions changed the draws of four seeds. **Restored:** both workloads run, and pass |
| `PastedPartTest` (`1d61c395`) | The kept revision differed in another word. **Restored:** both inputs run, and pass |
| `compositions.test.ts` (`3c54705f`) | **Weaker against false marks.** The case of an autocorrection became an expected failure when its fix was undone, because that fix had hidden a true conflict. A new case requires that mark |

### As strict or stricter

| File | Verdict |
|---|---|
| `ClusterRun` | `129516e5` allowed up to twice the repair's timeout. `b7448e67` **restored** that line to the one of 0.3.0, and removed the time for changes of owner |
| `ProvisionalOriginalTest` (`1a7df841`) | `freezesAlthoughOtherClientsKeepChangingAdjacentWords` is back unchanged, and passes |
| `ProvisionalOriginalTest` (`934ae1d4`) | Two cases had required the fused `US0` and `17` to stay unmarked. Their new inputs leave no fused word, and `TimelyWordTest` requires a mark for such merges |
| `FreezeWaitTest` | The timeout now needs concurrent edits, because its old input must freeze. Each edit must still be saved at once. The undo at level 3 had lost its case with an upgraded gateway, which now announces it. That case was **added**, and passes |
| `watched-changes.test.ts` (`fedcd9cd`) | It had required an undo to drop another user's format without a mark. It now requires the mark, and none if that format was undone |
| `ConflictTest` | An expected failure passes with the same text. The second request is now refused, and the test also checks a failover and open conflicts |
| The SDK's unit `conflicts.test.ts` | An expected failure that required a choice to keep a concurrent format is gone. The cluster's `conflicts.test.ts` requires a mark and a refused freeze instead, as for any other lost format |
| The SDK's cluster `conflicts.test.ts`, `entry-cost.test.ts`, `CopyGapsTest.outdatedReplicaCatchesUp` | Expected failures pass with the same assertions and limits, and have more cases |
| `CopyGapsTest.replacedReplicaIsKept…` | The replaced replica may now be deleted, but all three successors must then hold its value. `replicaBehindRetainedEntriesRepairsNoKey…` requires that it is kept while they cannot |
| `DamagedReplicasTest` | The old case required a damaged replica to stay out of service at level 3. The new ones require service, and the fallback to a copy. Other changes since `4c95bb32` only add cases |
| `announcements.test.ts`, `NegotiationTest` | Level 3 now expects an announcement, and level 2 none. The old assertion for a client of level 4 remains |
| `MarkPersistenceTest` (`2906a538`) | Stricter: two exact ranges, instead of one that also covered the text between them |
| `VerificationTest`, `AdminDecisionsTest`, `ModelCluster`, `PartialRestoreTest`, `reverted-marks.test.ts`, `composition.test.ts` | New cases, with extracted or extended helpers |
| `paste-sources.test.ts` | The same assertions, on a reworded notice |
| `DecoderFuzzTest`, `FakeLog`, `indexed-db-store.test.ts` | A field was added or removed. The same assertions, counts and seeds |

The new IDs of joined conflicts (`9e9666a4`) changed no existing test. They do change a documented behavior of 0.3.0, which the changelog says.

### Known issues and timing

Each line of the README's known issues has an expected failure, except for the two lines on time bounds, which say so, and each expected failure has a line. The changed check box lacked one, which was added.
Three variants within those lines have none: a lost revocation below feature level 4, a cut just after a sequencer of 0.3.0 has become the owner, and a typist who deletes back into its previous word.

By reading, the new tests use simulated clocks or poll. The sleeps in `composition.test.ts` and `shared-deletion.test.ts` are lower bounds. The expected failures of the latter ran in no loaded trial by this reader, and assume that a slow reconnection also leaves no mark.

## Tests of the simulator's timeouts

| Test | Change | Reason |
|---|---|---|
| `SeedSearchTest` | Two expected failures are ordinary tests | Both seeds pass, and scripted tests show [their causes](bugs/simulator-timeouts.md) |
| `CheckPacerTest.skipsOnePausePerIdleIntervalUpToALimit` | The exact limit is 30 instead of 8, over 40 reads instead of 10 | [The fix](bugs/checks-queue-behind-waiting-check.md) changes that limit |

## Web tests that depended on timing

| Test | Change | Reason |
|---|---|---|
| "a choice gives exactly its author's version" in the SDK's cluster `conflicts.test.ts` | **Other timing.** The same 32 cases and assertions, after 3 s offline. A new test keeps the brief disconnect and checks the freeze and both wordings, but makes no choice. Two new expected failures show what a choice then leaves | It raced [an open bug](bugs/report-outlives-choice.md) |
| "an outline entry leads to its own clause" in `stale-state.test.ts` | Stricter: the button is held across an update | It hit [a bug](bugs/outline-moves-under-press.md) only by chance |
| "a link that names no configured gateway" in `damaged-links.test.ts` | The page waits for `editor.json` without its timeout of 2 s, by a helper extracted from `unsaved-edits.test.ts` | After that timeout the page cannot check the link, and Firefox displays its own error |

## Second reading of the changes since `fbca7845`

Two models that wrote none of them read every test that lost lines.

| Test | Verdict |
|---|---|
| `StoredReplicasTest` | `22e24fe0` had overwritten its only test. **Restored** |
| `SeedSearchTest` | Two fixed seeds had been deleted. **Restored** as passing tests |
| `ConflictTest.savesAWordingOfAnEmptyPassageOnce` | Its input had been replaced. The old one, a mark without its text, still fails, and is **restored** as an expected failure |
| The SDK's cluster `conflicts.test.ts` (`1f08aa71`) | **Weaker.** Its timing changed although the product is wrong. No passing test chooses a wording after a brief disconnect; two expected failures show the bug |
| `damaged-links.test.ts` | The same assertions, with the page's timeout disabled |
| `undo-and-caret.test.ts` (`df24668b`) | The workload is capped at the SDK's documented queue limit, and the assertions are stricter |
| The others | As strict or stricter |

## Second reading of the changes since `3b92e715`

A model that wrote none of them read the changed tests. A verdict is from reading unless it reports a run.

### Fault tests and checkers

| File | Change | Verdict |
|---|---|---|
| `ClusterRun`, `Workload` | After seed 574 failed, a read precedes the wait for pending checks | **Weaker than needed**: the read could also wake a stalled check of a document in use. Now only a document without editors is read, and seeds 1 to 1,200 have the same results. An unused document's checks do wait for its next use. The flat 2 s is stricter |
| `StoreSalvageTest` | Four table files instead of three, because three still failed | **The workload was changed to pass.** Three files are restored as an expected failure, and a known issue |
| Load generator: `LogChecker`, `DocumentChecker`, `DeliveryTimer` | Accept a `repair:` entry that only deletes | **Weaker than needed**: it could delete any typed text. Each deleted run must now remain elsewhere. A short run meets that by chance |
| `TypingRecord`, `Typist`, `DocumentCheckerTest` | No untyped entries of the Java client | Stricter |
| Conformance: `safety.ts`, `checker.test.ts` | Accepts a repair of text that two clients sent as a replacement | Weaker, as repairs require, and narrow |
| `ConflictCheck`, `DocumentHistory` and its test | Compares with one detector without faults | Stricter at level 5: equal IDs and ranges, and no sealed conflict. Like the old one, it shares the product's rules. Seed 579, outside the suite's range, fails it because of [a known issue at level 4](conflict-worker.md#open) |
| `CommitCheck` | After a rollback, a quorum of any record of the epoch counts; after a forced recovery, the smallest majority | As strict in the earlier schedules, which have neither |
| `Editor`, `EditorSession`, `RequestSender` | Accept generation errors | Sound: only after a forced recovery of that shard |
| `Deployment`, `ScheduleResult`, `RandomFaultSchedule`, `ScheduleSettings`, `SimulateCommand`, `SimulatedCluster`, `LifecycleUser`, `SimulatedCoordinator`, `MemoryMetadata` | Level 4, coordinator rollbacks, writes by expected value | More cases, and the same limits |
| `SeedSearchTest` | Two expected failures pass | Both seeds have other schedules now, so they prove nothing. Each cause has a change in the product; only that of the copies has its own test |
| `MetadataRollbackTest` | One test deleted | Sound: it asserted a removed mechanism, and `LostMoveTest` asserts the outcome |
| `DamageLocatorTest` | One call per 64 bad blocks | Sound: the same key is required, for longer runs |
| `VerificationTest`, `ShardRecoveryPlannerTest`, `ZooKeeperMetadataStoreTest`, `ReportedRecordsTest`, `ForeignClusterTest`, `MemberMonitorTest`, `DecoderFuzzTest` | Other epochs and signatures | As strict |
| `TestCluster`, `RevocationTest` | Repeats a 429 that has `Retry-After` | Weaker, as the API prescribes. A needless 429 no longer fails these tests; the test of the quota sends once |
| The SDK's `safety-oracle.ts` (new) | Exemptions that followed its reports | Each matches a rule of `docs/lawyers/conflicts.md`, but two are wider: any fragment with whitespace between two online typists, and every other fault of a letter that was ever duplicated |
| `scripts/test.sh`, `.ci/run`, `test-release.sh`, `test-upgrade.sh` | Suites on their own cores | Every earlier command remains. After a whole run, every Java test class had a report. `model` and `upgrade` are new |
| `ColdStartPolicyTest`, `BenchCommandTest`, `SamePositionCommandTest`, the fault suites | Fixed seeds | Repeatable, but only `--stress` tries new seeds, and it does not vary these three tests |

### Deleted tests of the conflict heuristics

About 200 of their rows ran against the new code, in both log orders and on five channels. `PortedConflictScenarioTest` keeps a selection, and `ConflictDisclosureTest` the guesses at deleted text, links and wordings, which had no successor and pass.

| Case that 0.4.0 handled | Result |
|---|---|
| `1 000 USD`, with changes to the first digit and to the currency; digit groups with U+066C | Unmarked. **Fixed** |
| An HTTP edit rewrites a line with a conflict, or moves a concurrently deleted word; a wording repeats a clause that it moved | Unmarked or wrong. **Fixed** at level 5 |
| At level 4, the merge of two users is a wording for the third | Now withheld |
| At level 4, that move, and a restore of a merge after a failover | **Open**, with expected failures |
| A client without declarations copies a conflict and then deletes it, or another user pastes its cut | **Open**, with an expected failure for the first |
| Equal text that a declaring client inserts without a source; a user who saw the mark retypes the junction; an Enter in a deleted line, which leaves an empty one; a join with a line that another user formats | Unmarked by the new rules |
| A line format beside a split by a declaring client | Unmarked by the owner, because such a client repairs or marks it |
| Edits are saved while a freeze waits for a stalled disk | Had no successor. Ported, and passes |
| A list or a freeze gets `overloaded` after 15 s | That timeout had been deleted with its test, although the manual promised it. **Restored**, with tests |
| `CheckCostTest`, with a small heap | No successor. `DetectorLimitsTest` counts work, not memory |
| Pacer, announcements, provisional originals, retractions, empty edits | Deleted with their code |

### The other files

| Files | Verdict |
|---|---|
| The SDK's deleted conflict and undo tests, `conflicts.test.ts`, `line-formats.test.ts`, `undo.test.ts` | Compared by test name and by their author's list, not row by row. The successors use the real owner, but require only an overlapping mark. `100100` after an undo is a worse result, which the changelog names |
| The editor's `editor-window.ts`, `clock.ts`, `scenario.ts` | **Weaker**: every browser test stops the editing clock, so only the browser benchmark runs the real one |
| `concurrent-drafting`, `conflicts`, `concurrent-lines`, `composition`, `format-gaps`, `highlights` | Scripted orders instead of delays, and the number of conflicts is now checked. Three patterns are looser. The composition's remote edit moved by one index, because the old one is a conflict now |
| `concurrent-drafting` and `conflicts`, two typists at one index | **Changed twice, and hid a regression.** A round trip of 2.4 s became held messages. After those got a false mark in Firefox, the keys no longer cross at all. The SDK's `slow-links.test.ts` restores the case: it passes at 0.9 s, and is an expected failure at 1.4 and 2.4 s |
| The load generator's `FaultInjector`, `LatencyAnalysis`, `FaultSpec` and `GatewayApi`; `lifecycle`, `downloads.ts`, `RetriedWriteTest` | New faults, targets and buttons; the earlier limits are unchanged. A TLS handshake that fails for another cause than its certificate is now repeated |
| `unsaved-edits`, `token-renewal`, `long-reconnection`, `http-streams`, `history`, `proxies.ts`, `browser.ts` | The same assertions, with a page's timeout disabled or with other users. A stopped proxy resets connections instead of refusing them |
| `copying`, `paste-meaning`, `paste-sources`, `long-document`, `remote-edits-and-view`, `convergence` | As strict or stricter |
| `RedlineCreditsPropertyTest`, `RedlineAuthorsTest`, `VersionComparisonTest`, `ConflictClusterTest` | Changed with a documented result. The first now accepts a replaced word's formatter; the last shows only a version that the user may read |
| `StoredMarkTest` (new) | Two users instead of four, and a wider mark at level 4, since a crowd's mark covers adjacent words. With four users the later collision is still marked |
| `NegotiationTest`, `LatticeClientTest`, `OriginalReportTest` | Deleted with announcements and empty edits |
| `StoredFormatTest`, `RandomDocumentLog`, `DeletionTest`, `ArchitectureTest`, the SDK's fakes and seeds, and files that only gained lines | As strict |

## Second reading of the changes since `54c0a292`

A model that wrote none of them read the changed fault tests, oracles and load generator. A verdict is from reading unless it reports a run. It judged the changed tests of DOCX, history, presence and the editor only by their authors' lists.

### The commit rule with delegates

**One schedule lost an acknowledged edit.** In `log.pml`, the write that closes a delegation stores the delegate's position. `Delegator` stored the owner's last sent position, which a snapshot rolls back.
An owner that resumed with the entry in memory passed the rollback check, withdrew the delegation with the old position, and crashed before its fsync. It then formed a quorum with the absent replica.
"Withdraw a delegation with the position that its delegate holds" fixes that, with a scripted test.

The model has no unsynced writes, and `RandomRollbackTest` stalls no disk. A variant of that test appended just before the snapshot, then stalled and killed the restored node. It lost an entry in 3 of 2,500 seeds before the fix, and in none of 10,000 after it. It was not kept; `keepsCommittedEntriesIfResumedProcessNeverSyncs` has since replaced it.
The reader found no loss in the other differences from the model. With the fix, 500 rollback schedules of the simulator pass.

### Tests

| Test | Change | Verdict |
|---|---|---|
| `ReplicaCheck` | A restored replica may stay verified below a position that a delegate holds | The new rule requires it, but it was **weaker than needed**: the exemption never ended. It now ends once the replica is unverified |
| `CommitCheck`, `RollbackSchedule`, `SeedSearchTest`, `EditGenerator`, `IntentCheck` | Delegates, and structured pastes | Stricter. U+FFFC is no unique character, so only the comparison of copies covers it |
| `DelegationTest.withdrawnDelegation…` | Reads the stored record instead of restoring a replica | It requires a position, but not its value. The new scripted test requires the outcome |
| The model's `two-delegations` and `long-delegation` | Only the first owner delegates, and one given node resumes | Narrower, because [the wider search did not end](delegates.md). `any-delegation` and the earlier instances are unchanged |
| `SiteTest`, slow or lossy links | Either site may yield, with one gateway or both | Right for loss, and the latency bounds remain. **Weaker than needed** for the three cases of delay alone: in a run, the old assertions passed |
| `SiteTest`, overload at 100 ms | 4 new connections instead of 1 | **Raised after a failure** at 2. It is 1 again, now that [the cause](comparing-gateways.md#distant-clients-under-overload) is known |
| `PortedConflictScenarioTest` | Two expected failures of level 4 were deleted | **Neither was fixed,** and level 4 is supported. The README now lists them, but they have no test |
| Java oracle | An edit of one new character is a key | Sound. A word that nobody wrote is still a fault |
| SDK oracle: unseen spaces, the last format, redone keys | Follow the Java oracle or a documented rule | Sound |
| SDK oracle: a fragment with other spaces; a choice that deletes returned text | The user wrote it | Narrow: the first needs every letter to be seen, the second a return that was on the screen |
| SDK oracle: duplicates | One marked copy suffices | Weaker. A freeze still fails, but a user who keeps that copy is not shown the other |
| SDK oracle: a paste from another tab | Has all fragments that the cutting tab wrote | Wider than the cut. Letters are unique, so it hardly matches other text |
| Load generator | Polls once a millisecond, and warms up against its own cluster | No check or measured interval changed, and the wait counts as latency. It lowers the servers' CPU, so compare releases with [one generator](load-generator.md#polling) |
| `rolling-restart` | 180 s instead of 90 s | Needed for the nodes' warm-up. The same restarts are half the share of its samples, so its p99 is not comparable with earlier runs |
| `run-suite.sh` | No warm-up, except in `closing-call` | The former local default. So the fault suites do not test a restart with the new default |
| `FanOutTest`, `BatchDelayTest`, `sending-policy.json`, `gateway-probe.test.ts` | Other intervals | They follow deliberate changes, and are still exact. A silent gateway is left within the same 1 s |
| `DocumentCheckerTest`, `BackupTest`, `StoreSalvageTest`, both `FairShareTest`s, `StoredFormatTest` | Other setups | As strict |
| Tests of levels 1 to 3 | Deleted, or moved to level 4 | Deleted with their code |

## Second reading of the changes since `9dc44f6c`

A model that wrote none of them read the changed fault tests, oracles and load generator, and two earlier changes. A verdict is from reading unless it reports a run. It judged the changed tests of DOCX only by their authors' lists.

### Conflict oracles

Each exemption followed a seed that had failed. Three were wider than their seeds needed, and were narrowed. Those seeds still pass, and so do 12,000 new ones.

| Exemption | Verdict |
|---|---|
| `SimulatedEditor.replacesOwnKeys`: an edit that replaces only its client's unseen keys is typed | Weaker, but no owner can tell it from composed keys. It excuses only the space between two online typists, for an insert of any length |
| `RandomUser`, the same rule | As above. It also gives that edit a key's own word, which the Java oracle does not |
| The undo and redo of a choice have that choice's `seenSeq` | Sound: an undo is concurrent with everything since its step, and the choice already had that value |
| A key writes what it creates on the screen of any `seenSeq` from its run's | Weaker: the SDK uses one of those screens, and the oracle accepts all. **Narrowed** to the documented 10 s of a run |
| A key writes a word of only its run's letters | Copies the detector's `isEarlierOwnWord`, so the oracle is less independent. **Wider than needed**: it accepted such a word anywhere on the screen. Now only at the key. Triples were always checked |
| A struck letter is no gap in a format | Sound: it has that format |
| A key is blind only if the deleted neighbor was there at the last key | Sound for a remote key that comes and goes. **Wider than needed**: it also excused an edit that deleted such a key together with the real neighbor. That is blind again |

### Tests

| Test | Change | Verdict |
|---|---|---|
| `DegradedNodesTest.loadThatOverwhelmsEveryNode…` | The next owner is reported after 3 s instead of 1 s | **Weaker, and it hid [a regression](eviction-cost.md#wrong-guesses).** In a run, 1 s gave 600 evictions and 2 s gave 300, against the bound of 16. "Keep two overloaded nodes from displacing each other at once" fixes that, and tests 1, 2, 3 and 8 s with the same bound |
| `DegradedNodesTest`, three more | A slow node waits 74 s instead of 60; a minority's report counts from 100 ms; a much slower node joins instead of replacing | They follow the deliberate rule, and are still exact. The longer wait is among the documented limits |
| `SiteTest.overloadOfAllGateways…` | 1 connection instead of 4, and the clients' delay applies before they connect | The limit is restored. The workload is easier, but the old one was a distance that grew after the connection, which the test did not mean |
| `SiteTest.slowOrLossyLink…` | None | It failed once, with 227 ms, on a flush rule that the next commit replaced. The cause is unknown |
| `RandomRollbackTest` | A second schedule | Stricter. The first makes the same random draws |
| `MemberMonitorTest` | One slow link degrades both ends | The deliberate rule, with a shorter delay and a check that it ends with the third member. The half about overload is unchanged |
| `ShardCountTest.editedShardFailsOver…` | 1,100 ms for the idle shards instead of 500 | **Looser,** by the deliberate pace: the last of eight groups starts after 900 ms. An open of an idle document waits that much longer |
| `StoredReplicas.isCurrent` | Waits for the repair of a damage marker instead of throwing | Sound: the timeout is unchanged, and every replica must still become current and pass the same check |
| `DegradedMovesTest` | Idle clients move in the second minute | The deliberate rule. Active clients have the same 1.2 s, and the starved loop the same rate without the first burst |
| `OpenAndResumeTest.refusesTokenWhoseKeys…` | An expected failure became the expected result | A known issue became a limit, and nothing was fixed. The refusal is the safe answer |
| `bench reconnect-storm` | Snapshot reads of conflict checks no longer count | **Weaker:** nothing limits those reads in a storm. Resumes must still read none, and `ConflictTest` requires none for a recent edit's check |
| `ConflictCheck`, `PortedConflictScenarioTest`, `ConflictScenarioTest`, `StoredMarkTest` | Level 4 must give the result of level 5 | Stricter |
| `ConflictTest.checksNoTypistsInDistantClauses` | Allows provenance records at level 4 | Needed by that design. It still allows no check and no storage read |
| `AdminReadTest` | Corrupts every value of the state instead of 20 random values | As strict, and independent of the seed |
| `BackupFaultTest` | Finds its block by compressed bytes, and reads the manifest through the archive's classes; two new tests | As strict. A sample that is in no table file fails the test |
| `RandomDocumentLog` | Holds, comments and compressed values | More kinds. The seeds give other logs, with fewer `ReadAccess` and `NonceReset` records, but every kind is still required |
| `EditGenerator`, `LifecycleUser`, `RequestCheck` | Suggestions, and freezes that refuse them | Stricter, with the same limits. With schema 2, a seed now has another schedule, so a seed that `SeedSearchTest` keeps may no longer reach its old bug |
| `jit-warmup.json` | 7 and 6 keys a second instead of 20 and 12, some readers, and no stored edits | No test or limit uses it. It changes only what a node compiles before it serves |
| Load generator | At most 32 opens in flight per loop | Only the first opens, before the clock starts. A benchmark no longer shows whether a cluster accepts them at the nominal rate; reconnects are not limited |
| `RaiseLevelCommandTest`, `SessionRulesTest`, `ImportQueueTest`, `declarations.test.ts`, `TestCluster`, `GatewayHost`, `FakeLog`, `test-release.sh`, the other conflict tests | Other signatures, or more cases | As strict or stricter |

### Changes that could lose data

The same reading found no lost edit or wrong answer in the salvage without an exit, the shorter wait for a witness, the batched requests to the coordinators, the skipped digests, compressed values or the conflict records of level 4. It did not run release 0.4.0.
It found [a shard copy that never finished](bugs/copy-retries-expired-snapshot.md). The cost of an eviction cannot hold a sequencer that is silent for most gateways, and leases do not depend on it.

## Second reading of four remaining changes

A model reader that wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| `FailureModel` (`b0e98067`) | `hasEntry` instead of `readHeadSeq` | Sound, by reading. A readable head gives the same answer. A damage marker made the old call throw; it now counts as not repaired, which it is, so the next loss of a disk waits. Other exceptions still propagate. A marker that never ends would stop further losses, but `StoredReplicas.isCurrent` then fails the run |
| `test-vectors/suggestions.json` (`8194afce`) | Written again after a format of one's own insertion became a suggestion | As strict. Compared by a script: the same 150 edits, and the same 11 are permitted. In the 19 changed cases, the content or the tracked edit gains `format:` marks on the author's own insertion, and the lists and resolutions follow. The SDK writes the file, so it shows only that Java agrees; the commit's two scripted tests check the rule |
| `ReconnectStormTest` | The new counter had also taken the checks' snapshot reads out of this test | **Restored:** it requires zero of both kinds, and passes |
| `bench reconnect-storm` | Does not count the checks' snapshot reads | **Cannot be restored.** Its bystanders have five typists per document, and a check of their collisions [reads a snapshot by design](bugs/conflict-checks-read-snapshots.md) if its window precedes the versions in memory. That happens without a storm, so zero is no property of the product |
| `ShardCountTest.editedShardFailsOver…` | 1,100 ms for the idle shards instead of 500 | **500 cannot be restored** at 3,000 shards without undoing [the pace of claims](many-shard-failover.md). They take 975 simulated ms, so the limit is now 1,000. A new case requires 100 ms at the default 256 shards, which take 30 |

## Second reading of the changes since `8caffda7`

A model reader that wrote none of them read every test, oracle, workload, simulator and load-generator file that lost or changed lines. A verdict is from reading unless it reports a run. No limit, timing or seed was loosened to get a pass, but the SDK's conflict oracle gained six exemptions after failing seeds.

### The load generator

| File | Change | Verdict |
|---|---|---|
| `ClientPopulation`, `LoadGenerator`, `Visitors` | Idle connections and cold opens have their own loops | **The validity rule no longer saw their lag.** Their probes, 20 a second per loop, shared one p99 with all keystrokes: 160 of 15,000 samples a second with eight loops at a quarter of the peak. They run timed readers, opens and the reconnect storm. **Restored:** `idle client lag` has the same `maxLagMillis`, in `ResultMerger`, with a case in its test. The limit of 90% busy covered every loop. Typists' latencies in a storm are not comparable with earlier runs |
| `GeneratorLoop` | Records all overdue probes in one turn | Sound: each still has its whole delay since its due time |
| `CountingTransport`, `Measurements`, `LatencyAnalysis` | Became `MeasuredConnection`, with three more timelines | The same counters. No check reads the new timelines |
| `TypingModel`, `BrowserProcess`, `browser-process.ts` | Tables; a suggester suggests its formats, and the browser suggests too. The browser's text includes cells and references | The same random draws, and the same edits without tables or suggestions. `hot-room-suggesting` is another workload now. With tables, a typist follows only another's newline, so fewer inserts collide |
| `DocumentGroup`, `GatewayApi`, `bench/write-comments.mjs` | The generator writes the comments | A failed reply fails the run. Unlike the deleted script, it neither lists nor times comments, and writes no private ones |

### Tests

| File | Change | Verdict |
|---|---|---|
| `ConfigurationDocumentationTest` | The manual's table of options is gone | Another property, because `--help` is the reference. Every visible option needs a description, and three pages may name only existing ones, of any command |
| `SuggestionPropertiesTest` | An accepted edit that has a cell may have more newlines than the plain edit | Weaker, by the deliberate rule that a suggested cell starts on its own line. It permits any number of newlines without a cell, anywhere. Text and attributes stay exact, and so does a rejection |
| `test-vectors/suggestions.json`, the SDK's `suggestions.test.ts` | Written again, with 150 more cases | As strict. Compared by a script: the first 150 have the same contents and edits, and the same 11 are permitted. 24 differ, only in `reject`: a row is deleted instead of marked as removed, or joins the suggestion of its text |
| `UndeclaredMovesTest` | Also counts visited entries, after a second restore | Stricter. The limit on work remains. Its new random test at first left out the pastes that failed, and [now has all](bugs/new-owner-ends-mark-at-paste.md). Six later seeds still fail, which an expected failure records |
| `long-document.test.ts` | The new test scrolls from the document's edge | The same assertions |
| `MaskedResumeTest` | The placeholder link is no longer permitted | Stricter |
| `ShardCountTest`, `ReconnectStormTest`, `LevelMigrationTest` | 1,000 ms instead of 1,100; both counters; the callback | Stricter |
| `SeedSearchTest` | Four tests became one with parameters | The same seeds and assertion |
| `ModelCluster` | Lagging shards and postponed handovers | Both are empty by default |
| `log.pml` | `relayPosition` | Only more schedules |
| `ReleaseFixtureTest` | Repeated assertions moved into a method | The same assertions |
| `TextSearchTest` | Deleted with its unused class | Nothing is left to test |
| `ConflictCheck`, `ConflictPropertyTest`, `Draft`, `HistoryBenchmark`, `RedlineCostTest`, `VersionComparisonTest` | New signatures | As strict. The oracle's detector now caches versions, but only those that it has read itself |
| `ApiDocumentationTest`, `TextImportTest`, `tutorial.test.ts`, `alerts.test.yaml` | Paths of the manual | The same checks |
| `BackendClusterTest`, `ContentDigestTest`, `SimulatedClient`, `ModelClient`, `RollingRestart`, `Workload`, `BenchCommand`, `GenerateCommand`, `JoinCommand`, `vectors.js`, `fake-gateway.ts`, `fake-log.ts`, `client-scenarios.test.ts`, `sending-policy.test.ts`, `simulate.sh`, `test.sh`, `test-release.sh`, `test-upgrade.sh`; in `conformance`, `http-client.ts`, `service.ts`, `stream-client.ts`, `cluster-node.ts`, `cluster.ts`, `bytes.ts`, `delta.ts` and `messages.ts` | Comments and help texts | No check changed |

### The SDK's conflict oracle

Each exemption followed a failing seed. The reader did not replay those seeds, and narrowed none, so the search's rate of faults is not comparable with the earlier one.

| File | Change | Verdict |
|---|---|---|
| `random-user.ts` | Letters that a typist saw in the words at its run's first key stay seen if they leave and return | Weaker, but only for those words. `undo.test.ts` already required no mark there |
| The same | A key's undo is a key if it inserts nothing | Narrow: an undo stays blind, and writes no word |
| The same | An insert of one letter without a source is a key | Weaker, but the SDK gets the same call for both |
| `safety-oracle.ts` | A client that has accepted a letter has seen its earlier events | Sound: only that client, that letter and the version on its screen |
| The same | A gap in a format beside duplicated letters needs a struck neighbor | Weaker, only where the oracle cannot tell the copies apart |
| The same | An inserted letter is known to its user beside an unseen copy | Sound. The retained letters of a fragment must still be seen. The cache and the loops change no result |
| `search.ts`, `schedule.ts`, `simulated-cluster.ts`, `simulator-process.ts`, `conflict-search.ts`, `PipeServer`, `PipedCluster`, `PipedRequests` | 200 schedules share a cluster and its failovers; a dense profile | The same oracle runs on each. Old seeds have other timings. More schedules meet a failover, but few at an action of their own |
| `schedules.test.ts` | 600 ordinary and 600 dense seeds instead of 300 | Stricter, with minimum counts at least in proportion |
| `scenario.ts` | `choose` requires its wording; `wait` | Stricter |
| `CommitCheck` | Skips the histories of all documents with the prefix `external` | As strict: no other simulated document has it, and their fsyncs are still checked |

### Changes that could lose data

- **Relayed positions.** No defect found. A commit still needs the follower's own acknowledgement and every delegate's answer, and a relay is sent only under a delegation, so from level 5.
- **Two delegates could lose an acknowledged edit,** with or without the relay: [stale-delegate-position](bugs/stale-delegate-position.md). The reader reproduced and fixed it, and the relay's author read the fix.
- **Copying from a damaged source** had [lost its guard beside a source of 0.4.0](bugs/gaps-copied-beside-intact-replica.md). The reader restored it.
- No lost edit or wrong answer was found in the versions of a load, the second read of a document's head, the pace of a return or the restore's skipped pages. The checkpoint's summaries have [a difference that their author measured](takeover-cost.md#differences-from-a-single-detector).

## Second reading of the drain test, and of added simulator and workload files

A model reader that wrote none of them, on `d5e15733`. Every such file that had lost or changed a line since `8caffda7` is named above; these only gained lines. Added tests that change no shared check were not all read.

| File | Verdict |
|---|---|
| `PlacementTest.drainKeepsThreeZones…` | Sound: it checks every shard in every second, and that the drain ends. In a run it fails without [the fix](bugs/drain-loses-a-zone.md). **It did not test when the wait ends:** two mutants passed every placement test, one that waits for a lost node and one that also holds the replicas of a stopped node. Two new tests each detect one |
| The fix itself | **A drain waits without limit while the other node of its zone is live but degraded.** On `ModelCluster`, 32 replicas remained after 3,600 s, against none without the fix. They stay on a running node, so nothing is lost |
| `cluster-clock.ts` | Moved out of `simulated-cluster.ts`, with the same latency of 10 ms and timeout of 120 s |
| `suggestion-oracle.ts`, `suggestion-schedules.test.ts` | New, and independent of the SDK's code for suggestions. It accepts any mark on a fault's line, of which there are two, and requires no minimum count of faults. So it cannot detect a misplaced or a false mark |
| `ScriptedGateway`, `SecretDrafting` | New, seeded, and outside the seed search's schedules and checks |
| `defaults.json`, `WorkloadBuilder`, `hot-room-negotiating.json`, `hot-room-structured.json` | Two more workloads. The new fields are off by default, so no existing workload or limit changes |
| `StructuredContract` | Deterministic for a document ID |
| `CommentWriter` | It sleeps 500 ms after each reply, so a slow server gets fewer than two a second. It gives background load, and no measurement |

## Second reading of the changes from `d5e15733` to `bd1f56a2`

A model reader that wrote none of them. No fault test's limit, timing or seed has changed. The SDK's random schedules have one more action, so each of their seeds now gives another schedule.

| File | Change | Verdict |
|---|---|---|
| `UndeclaredMovesTest` | An expected failure is now an ordinary case | Stricter |
| `random-user.ts`, `random-actions.ts`, `schedule.ts` | No paste counts as a key; `typeAndPaste` | Stricter, with the same seeds and counts |
| `safety-oracle.ts` | A kept passage accepts a fragment if any occurrence touches it, not only the last | Weaker, only where duplicated letters repeat a fragment. The oracle already identifies a fragment by its text |
| `declarations.test.ts` | Two pastes declare the offline flag | As strict: it compares the whole declaration |
| `returning-text.test.ts`, `chosen-text.test.ts`, `MemberMonitorTest`, `AdminDecisionsTest`, `SiteRelayTest` | Moved cases, and new setup methods | The same assertions |
| `JwtVerifierTest` | A fetch may take 1 minute instead of 2 s | The same assertions. The test of that timeout keeps 2 s |
| `WebSocketServerTest` | The fake owner encodes off its loop | The same assertions and limits |
| `DashboardSampleTest`, `ResultMergerTest` | A figure without samples is NaN | Stricter |
| `load-balancer.ts`, `port-range.ts` | A port range is released | No check changed |
| `log.pml`, `check.sh` | Several delegates | The existing instances have one, as before. In a run of all small instances, the invariant held in 9 and failed in the 28 that must fail |

### The benchmark

| Change | Verdict |
|---|---|
| A target without samples makes the run invalid | Stricter, since it used to be met or omitted. A dashboard without reports is invalid instead of missed, and neither passes |
| Child generators delay their own sockets | The same delay of each direction, handshake and close, from the relay's own queue, and the same limit on late packets. Any other address still passes a relay. The 4 MiB window is gone, so a client's write never blocks in a cut. **No test covers the command's wiring,** such as a fault that reaches a generator |
| Real-time relays, and the generators' collector and heap | No delay is shorter than configured, and no check changed. They remove lag of the apparatus, so **local latencies and generator cores are not comparable with earlier runs** |
| The zones of local gateways | Different with several cells, and now even |

### Product changes

- **The end of a coordinator's term** had [two defects](bugs/term-ends-during-commit.md), which the reader reproduced and the author fixed. In ZooKeeper 3.9.7's source, no joined thread needs the server's monitor, which the joining thread holds.
- **The abstention** delays an election by at most 5 s, and uses only the existing report request. It was not run beside an earlier release.
- No lost edit or wrong answer was found by reading eviction, placement, `DocumentStream`, the conflict detector and the SDK.
- With four JVMs on two cores, `TermEndTest` and `ElectionAbstentionTest` passed 32 of 32 runs, and `SocketDelayTest` and `SiteRelayTest` 24 of 24.

## Second reading of the changes from `bd1f56a2` to `aee94abc`

A model reader that wrote none of them. No fault test's limit, workload or seed has changed. Both simulator seeds fail on `7875fd29`, and pass there with only the two new harness files.

| File | Change | Verdict |
|---|---|---|
| `SequencerHost` | One rollback exit is permitted after a start from a disk snapshot | The old harness was wrong: in seed 151007903, a resumed witness had seen writes that the disk lacked. The data checks are unchanged. **Slightly weaker:** the permission stays if the start has already noticed the rollback, so one false exit would pass. None of 165 such schedules used it |
| `SimulatedNetwork` | A blocked connect sends its SYN again after 1 s | The old harness was wrong: on Linux, a connect after a dropped SYN took 1.005 s, within the product's timeout of 1.5 s. The bound of 3 s is unchanged |
| `AdminDecisionsTest`, `ModelCluster`, `ShardRecoveryPlannerTest`, `WordingsTest` | A new argument, and setup methods | The same assertions |
| New tests | | They use a simulated clock or none, so machine speed cannot fail them |

### Product changes

- **`pendingShards`.** The JSON codecs of `c90fd4fc` and `8caffda7` decoded a status with it, and the new one decoded theirs. No mixed cluster was run. By reading, a shard is skipped only while a lease is renewed, and a takeover that cannot finish times out. The command's output does not say to repeat it. A follower that has a commit of the epoch still omits its log under a lease, which matters only if that owner runs but publishes no status.
- **Readiness.** A follower that alone judges its owner degraded now has the conditions of any other follower. One that is catching up without a peer's vote, or lacks the lease or a quorum, stays unready.
- **`PartialEdits`, `MissingScreens` and stored wordings.** No wrong answer was found by reading. Each pass of the loop in `resolvePartialEdits` lowers the window's base, so it ends.
- **The [reload of large detectors](sequencer-live-heap.md)** is removed, and leaves no product change. **Its failure of seed 409 did not reproduce** with the recipe there: that seed passed with and without `35443466`, as did `SeedSearchTest`'s fixed seeds and 1,500 new ones. That does not explain the failure.
- With `35443466`, 5,500 new simulator seeds and 4,000 new seeds of `ScheduleTest` passed.

## Second reading of the changes after 0.5.0

Each reader was a model tester that wrote none of them.

### Hidden history and Word files

| Change | Verdict |
|---|---|
| `InvalidFileTest.refusesDamagedFiles` | Justified by reports-2-6. Same code and message, for a file that uses the part |
| SDK `comments.test.ts` | As strict. It passes `all` where it relied on the default, and `exportFile("sam", "all")` equal to `exportFile("bea")` pins the new default |
| `Deployment` | Justified: the same draw, and level 4 keeps its 1 in 6. The highest level falls from 4 to 3 in 6, so old seeds can get another deployment |
| `StoredFormatTest` | As strict |
| Upgrade suite from 3758fb5e | Right for the latest release, but **less coverage**: the runbook still permits a rolling upgrade from level 4, and this change alters level 4's resume tokens. That suite no longer runs 0.4.0 beside this code. |
| `AnchorTrackerTest` helpers | As strict: `movedSeq == 3` equals the two old assertions, and 64 characters is the product's limit |
| `FakeSequencer`'s empty page | Justified: it mirrors `ReadRequest.readPage`. It no longer models a 0.5.0 owner |
| `NoninterferenceTest`'s exceptions | The first two agree with limits.md. "Without `historyFrom`, the authors … and all earlier threads" is V15, but leaves those authors untested. Its deals did not reach check-leaks-1, -2, -5 and -9 |
| `AnswerText` | Justified, with two blind spots. It deletes all times, so an earlier time that leaks in a body is not seen. A set of messages misses a leak through the *number* of `COMMENTS_CHANGED`, which a hidden thread's move now causes. Entries' times are dropped too |

### The SDK

| Change | Verdict |
|---|---|
| `suggestion-schedules.test.ts` permits rejections of formats | **Justified, but looser than needed.** It permits any rejection of `bold`, `link` or `format:`, with any code and without a rival suggestion. Two of the schedule's six kinds are links and one is bold, so an SDK that returned every resubmitted format would pass. It now requires `partly_saved`, and another author's mark for that key |
| Letters that their tab deleted, or that a crashed tab never stored: at most once | **Justified** |
| Stored and returned, with `partly_saved` | **Justified** as stated. But nothing checks that the log has any part of such an edit (check-sdk-6) |
| Stored and returned, if a tab crashed before it stored the rejection | **Too wide, and since removed.** `uncertainLetters` also excuses a letter that is neither logged nor returned by the final tab (`isReturned \|\| isUncertain`). The outdated record should still deliver it. |
| No undo | Justified for this oracle; resubmitted undos stay uncovered by it |
| The oracle follows only inserted letters | A dropped deletion or format passed, which is how check-sdk-1 did. It now follows deletions too |
| The token `USER/ROLE` | **As strict**; the default is unchanged |

### The detector and the cost of edits

| Change | Verdict |
|---|---|
| `HistoryFromTest.recordStream` | Justified. Notices keep their bytes and mutual order; their position among entries is no longer compared |
| `ConflictTest.logsACheckpointOnceEditsPauseAndNotForAList` | Justified, slightly weaker: the checkpoint is not yet due at the list, so "a list does not wait for a due checkpoint" is no longer asserted here |
| `DetectorLimitsTest` (busy room) | Weaker (twice the log, not zero replays), justified by the design. Results and heap are compared as before. It bounds the total, not "each entry" as its name says |
| `WordingsTest` | Justified, with a new case. That `isEqualTo(whole)` does not hold in general: see check-heap-3 |
| `ScheduleSettings` | Same draws. It adds discards, but no random schedule keeps the default budget now |
| `ConflictCheck` | Stricter. The exemption applies only to the new comparison |
| `Deployment` | Justified for level 6; the highest level falls from 4 to 3 in 6, so some seeds run another level |
| `GatewayHost`, `ScriptedGateway`, `RevocationCopyTest`; `ScheduleTest`, `UndeclaredMovesTest`, `UntrustedDeclarationTest` | As strict: new roles and APIs |
| `SuggestionVectorsTest`, `BufferedDocumentTest` | As strict |
| `GatewayApi` timeouts; `HeavyWorkloads` accepting 409 | Looser, justified: they affect large bodies and the setup, not an oracle. The next edit and freeze still must succeed |
| `counterLimits`, `reconnect-storm`, `ResultMerger`, `ReportFormatter` | Stricter; zero counters stay zero. The limit of 20 is loose beside the journal's "one or two" reads |
| conformance/ | Unchanged |

### The archive

| Change | Verdict |
|---|---|
| ArchiveScheduleTest's new schedule | Stricter overall. The final assertions all remain, and it adds required times, annotations, erasure and one active archiver. Per write, the rate of failures fell from 2/40 to 2/80 (the third fault is a repetition that succeeds), and that of pauses from 1/40 to 1/320; every kind of call now has them, over more steps. Deletions, dropped logs and forced recoveries are rarer per step. Justified |
| Even seeds may refuse times | As strict as before, when every seed could. Only 30 seeds now drop entries or force a recovery, where 60 did. The exemption covers the whole seed, not just the gap; "once restored" limits that |
| A truncated listing of the log lasts one call | Justified: a lasting one equals a loss, and the old test had no read faults |
| Required times end at the head's `completeMillis` | Justified. A head that stalls would require nothing during the faults, but the end asserts that it is current |
| An offered time is now checked with `allowsIncomplete` | Justified: the state is compared as before, and odd seeds must not need the option. In even seeds, nothing checks the later deletions once `lacksLaterChanges` is true |
| `runRounds` calls `expireObjects`; ArchiverTest, ShardLogTest | As strict. No assertion changed, and the search for erased text now includes old versions |
| archive-8 and the deletion of partial copies had no test | Not justified. Both now have one |

The random test cannot reach check-archive-1 to -4: its polls are synchronous (1), only the archivers' clocks step (2, 4), and it has no creations with credit (3).

### Storage and answers

| Change | Verdict |
|---|---|
| `RocksDbStoreTest`, `PowerLossStore.truncateManifest`, `SequencerDiskTest` | Justified, with the same assertions. Without damage to the manifest's copy they would no longer reach their code |
| `CopyGapsTest`, `SimulatedNetwork.limitFrameBytes`, `HttpServerTest`, `RevocationCopyTest` | As strict |
| `LostMemberReturnTest` | Justified: the survivor must have the setup's record in every case |
| `NoninterferenceTest.useStream` | Justified alone, but `AnswerText` collects a set, so a later `COMMENTS_CHANGED` was invisible if the open had sent one. Those of the open are now removed |

### Repairs

| Change | Verdict |
|---|---|
| `returning-text.test.ts`, the paste from another tab | Justified: the old expectation required the deletion of seen text (sdk-14). As strict: exact text, and both copies marked |
| `erasure-schedules.test.ts` | New, but one-sided: a detector that marks everything or never repairs passes. It has no moves of suggested text |
| The regression tests that now must pass, `AnchorTrackerTest`, `SimulatedOwner` | As strict: no assertion changed |
| `clipboard.test.ts` | Justified, and as strict: any new socket after the paste still fails. The open's second socket starts after 250 ms. Read, not run |

### The fixes of those testers' finds

| Change | Verdict |
|---|---|
| `DeletedTextTest`'s text box | Justified: the description is no longer stored, so the planted word moves into the box's text |
| `recovery-schedules.test.ts` | Stricter, with one gap: any returned deletion exempts all deletions of that user |
| `suggestion-schedules.test.ts` | Stricter: it requires `partly_saved` and another author's mark |
| `RevocationFaultTest.revocationCoversTokenWhoseIssuerHasClockAhead` | As strict: it expects exactly the requested revocation and its extension, because the table now keeps both |

**Without a second reader:** `BackupTest`'s two restores with a heap of 64 MB remove the backup's list of archives, because [one segment can exceed that heap](bugs/restore-reads-large-segments.md).
