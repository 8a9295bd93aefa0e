# The whole-cluster simulator

## Problem

Each module had a randomized test against fakes of its neighbors. Nothing ran log, sequencer, gateway, placement and client together under
faults, and every check had been written by the author of the code that it checks. docs/contributors/testing.md describes the result.

## Choices

- **The reference log is built from the owners' commit callbacks,** not from what clients see. Clients see it with gaps (snapshots, HTTP answers), and later.
  Each commit is first compared with the journal records that were really fsynced, so the reference does not trust the product's idea of "committed".
- **The final text is checked without transformation.** Inserted characters are unique, so the expected set and order follow from what the authors saw.
  Client and server share the transformation code, and agree with each other even when it is wrong.
- **Time bounds get schedules of their own,** with one fault and fast hardware. Overlapping faults on 32 ms disks have no meaningful bound.

## The first version was too weak

It passed 6,000 seeds, so I removed rules from the product to see what it would notice. It missed six of the log's necessary rules in 1,500 seeds
each. Removing such a rule loses an edit only after two or three further faults in a narrow window. Two changes helped, and I made them together:
`ReplicaCheck`, which checks what each replica vouches for after every fsync, and injecting half of the faults just after a step of a recovery. That caught four of the six.
Three failed in `ReplicaCheck`, and one as a black-box violation.

## Defects that it found

Seeds are those of the simulator at the time. Each regression test fails without its fix.

| Seeds | Defect | Regression test |
|---|---|---|
| 17845, 32773 | The highest log was on a replica with a corrupt store. The claimant could not fetch from it and handed the shard to it, which it cannot own. Epochs rose without end, although two replicas were intact. It now counts like an empty disk after a failed fetch | `StorageTest.takesOverFromIntactReplicasWhenHighestLogIsDamaged` |
| 42530 | A shard copy resumed from a snapshot that predated the source's repair. The corrupt value in it took the repaired source out of service again. With one more damaged replica the shard stopped for good | `StorageTest.resumedCopyDoesNotBlameRepairedSourceForEarlierDamage` |
| 9467, 61927 | Just after an outage, a reconnect that the Java client itself requested inherited up to 3.2 s of backoff, so its copy had not converged after 2 s | `ClientConnectionTest.requestedReconnectIsPromptAlsoAfterShortConnections` |
| 3458 | A freeze that committed together with a deletion was answered `not_found` | `DeletionTest.freezeThatCommitsTogetherWithDeletionReportsTheDeletion` |
| 2092801 | A node reported ready after a shard copy that ended one committed entry before the log that it had discarded. The schedule therefore rolled back the only other disk with that entry, and the shard rightly waited for an operator. Readiness now requires the discarded position | `StorageTest.copiedReplicaIsReportedUnverifiedUntilItRegainsDiscardedEntries` |
| 114881 | [A replica with every committed entry discarded it for a copy](log-storage-and-repair.md), so that one lost disk then destroyed the shard | `StorageTest`, from 805c22b |
| 315080 | [The Java client stayed behind a blocked uplink](java-client.md#a-blocked-uplink-behind-a-full-send-buffer) for over 10 s | `ClientEditingTest.leavesGatewayThatAnswersNoSmallEditAlthoughResendsFillSendBuffer` |

Seed 114881 lost data; no other lost, duplicated or reordered an edit. The searches below had passed with that defect present, so a clean search bounds a defect's rate and no more.
At commit 99b25d1, seeds 100,000 to 139,999 all passed (260 simulated hours). At 32f4375, with the bound on HTTP edits restored, so did the 104,000 new seeds from 1,000,000 (about 675 hours).
At ba7d152, two of 104,000 failed (2075954 and 2092801). At 8bb5f7e, the 104,000 new seeds from 2,200,000 all passed (682 hours).
At c408f42, so did 104,000 from 2,400,000 and 300,000 from 2,600,000 (2,655 hours).

At 8caffda7, 3 of 100,800 new seeds failed, at 72 seeds a second on 32 cores. Seeds 131202869 and 131410494 had [one cause](bugs/gaps-copied-beside-intact-replica.md), and 131004277 concerned a freeze.

Any change gives a seed another schedule, so the four seeds that `SeedSearchTest` keeps no longer reach their bugs. Three of those have scripted tests:
[successive-copies-end-late](bugs/successive-copies-end-late.md), [apply-backlog-of-small-batches](bugs/apply-backlog-of-small-batches.md) and [redirect-limit-outlasts-return](bugs/redirect-limit-outlasts-return.md).
[owner-change-delays-checks](bugs/owner-change-delays-checks.md) has none, and the pacer that caused it is gone.

## Failures that were the simulator's own

- It waited 60 s for a lost machine to be replaced, with placement set to wait 5 minutes.
- It counted its own HTTP user's retry timeout of 2 s as the cluster's delay. Exempting HTTP edits from the bound was too loose, a second reader found; they now get the bound plus that timeout. Seed 224 then failed because the user retried on the same dead gateway twice, so a retry now picks another one.
- Seed 2075954: the final check read a store in the middle of a shard copy, which had delivered a document's head but not its staged part. The check now also waits for the copy to end, within the same timeout, and then compares the same values (`StoredReplicasTest`).
- The end of an earlier fault restarted a machine that had been destroyed.
- A paused gateway never delayed an edit by more than 2.1 s in 100 runs, so I tightened that bound from 10 s to 3 s. Seed 30604 exceeded it: the client's document was idle, where
  heartbeats come every 4 s by design. The bound is the promised 10 s again.

## Does a test catch each rule's removal?

These are the rules that the design marks as necessary. "Cited" removals were made by the module's author, and are recorded in java-client.md, sequencer-test-strength.md and
log-storage-and-repair.md. The simulator column gives the first failing seed, or the number of seeds that passed, in the version of the
simulator that I had at the time.

| Rule removed | Test that fails | Simulator |
|---|---|---|
| A non-canonical delta is rejected, not normalized | `DeltaTest.strictFactoryRejectsWhatTheBuilderNormalizes`, `DeltaCodecTest`, `DeltaJsonTest` | Not run: it sends none |
| An edit that transforms to nothing is logged | Cited | Seed 0 |
| The age rule | Cited | Missed (1,500): it has no CPU to overload |
| A sent edit is never merged | Cited | Seed 0 |
| Entries are transformed one by one | Cited | Seed 54, by `IntentCheck` |
| Only the stream acknowledges | Not applicable: the protocol has no other acknowledgement. Recognizing an own entry by `clientId` alone is cited | Not run |
| A `RESEND` for another attempt is ignored | Cited, with the other resend rules | Missed (1,500) |
| A takeover discards bridges | Not applicable: they end with their epoch's objects. Transforming without a missing bridge fails `asksForResendWhenBridgeStartsAfterBaseSeq` | That variant is missed (1,500) |
| A ZooKeeper session is not the lease | Not applicable: the log cannot see sessions. `commitsWithoutCoordinatorsEvenWhileHandoverIsPlanned` covers the effect | Not run |
| The fetched log ends at the reported position | Cited | Seed 234 |
| A restart marks replicas unverified | Cited | Seed 237; seed 7 if only a disk of unknown age goes unmarked |
| The marks are fsynced before the incarnation is raised | Cited | Seed 1, but only as a lack of progress |
| A replica without state is unverified | Cited | Seed 595 |
| Unverified acknowledgements do not count | Cited | Missed (2,500) |
| The coordinator's epoch is promised at startup | Cited | Seed 1 |
| The verification target includes uncommitted entries | Cited | Missed (2,500) |
| Only evidence of the latest incarnation counts | Cited | Seed 1007 |
| A coordinator never votes from its own disk unasked | `CoordinatorRestartTest.keepsWriteWhoseOtherCopyReturnsEmptyOrOld`, both cases | Not run: it has no ZooKeeper |
| Only an owner that committed under the joint quorum finalizes | Cited | Seed 50 |

Further removals, to calibrate the simulator:

| Rule removed | Simulator | Other test |
|---|---|---|
| A replica acknowledges after its fsync | Seed 0 | Not run |
| A replica answers a fence after its fsync | Seed 5, once `CommitCheck` checked promises | None of the log's 59 scripted tests |
| A replica checks the epoch of an append | Seed 691 | Not run |
| A commit needs the joint quorum | Seed 497 | Not run |
| A rejection waits for its closure's commit | Seed 1 | Cited |
| Deduplication sees unapplied entries | Seed 2 | Cited |
| A read confirms the epoch | Missed (2,000) | Cited |
| A replica that discarded its log supports no lower one | Missed (2,000) | None; I added `ReplicaAnswersTest` |
| An earlier epoch's entry commits only with the epoch-start entry | Missed (2,500), although `CommitCheck` checks it | None; I added `entriesOfEarlierEpochCommitOnlyWithEpochStartEntry` |

Both added tests fail with their rule removed. The last needs an entry that fills a 256 KiB frame, so that it is acknowledged before the epoch-start entry is
sent. The simulator's entries are at most a few kB, which probably also explains the two missed verification rules.

## The limit for conflict checks

Seeds 19475 and 31029 of `a3ae0c29` failed because their checks took over 2 s after the copies had converged. They had backlogs of 19 and 37 checks, and `CheckPacer` deliberately pauses for up to 100 ms after each.
No promise bounds that time, and a request that waits for checks skips the pauses. The limit is now the longer of 2 s and one pause and two disk reads per pending check, and 2 s without a completed check still fail.
That second condition then found a check that threw an exception and was retried.
