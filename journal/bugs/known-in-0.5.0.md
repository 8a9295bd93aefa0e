# the bugs that were known in 0.5.0, and those found since

Model testers and reviewers found them. Each fixed one has a file here that names its ID. A test that is named by its ID is a `testOpenBug` in `web/client/test/regressions` or `web/editor/test/regressions`; any other is marked `@ExpectedToFail` or `test.fails`.

## Crashes, full heaps and stalls

| Bugs | State | Test of what is open |
|---|---|---|
| limits-1, -3, -4, -5, -7, -8, -9; access-8, -9, -10, -14; word-11, -16; archive-8; JW5, JX2, JX6 | Fixed | |
| limits-2, JH1 | The heap is bounded. Reads per keystroke still [rise within an hour](../detector-segments.md#an-hour-of-typing) | None |
| access-17 | Fixed over HTTP; not for the SDK's decisions, or restores | None |
| JW6 | One cause is fixed; the likely one needs an owner of 0.4.0 | `StoredMarkTest` |
| Unbounded anchors, comment checks and cursors | Fixed, except that many old sources cost their product with their age | `AnchorTrackerTest` |

## Lost data

| Bugs | State | Test of what is open |
|---|---|---|
| sdk-1, -2, -3, -4, -6, -10, -11, -12, -13, -14; access-3; features-14; JW8 | Fixed | |
| archive-1 to -7, -9, -10, -11; assumptions-2, -5, -6; reports-2-10; JL1, JL2 | Fixed | |
| assumptions-9 | Two of three parts are fixed. A coordinator's 4 s for a full table of revocations: not reached | None |
| JL3 | The manifest is fixed. A bad index block: not reached | None |
| JL4 | Tried twice, and failed | `CopyGapsTest` |
| JL5 | Partly fixed | `ClusterIdentityTest` |

## Leaks, false authors and false answers

| Bugs | State | Test of what is open |
|---|---|---|
| access-1, -6, -7, -12, -13, -15; features-4, -8, -9, -10, -16; assumptions-1, -3, -4, -7; word-6, -7; JS3 | Fixed | |
| access-11 | Fixed for imports at level 6 | `DeletedTextTest` |
| JS1 | Fixed; impossible while a gateway of 0.4.0 runs | |
| JS2 | [Partly fixed](../version-access.md) | None |
| JS4 | Fixed for a cluster with an archive. A backup still keeps documents that are deleted later | None |
| The five gaps that were seen once | Fixed, except for a suggester's `markedRanges` | `SuggesterMarkTest` |
| review-1, -3, -8; access-4, -16 | Not reached | By ID |
| JL7 | Not reached | `AuditAppenderTest` |
| JW14 | Not reached | None |

## Outages

| Bugs | State | Test of what is open |
|---|---|---|
| core-1 | Fixed | |
| core-2 | The manifest is fixed; the journal is not reached | `SegmentJournalTest` |
| core-3; core-4; core-5 | Not reached | `DelegationsTest`; `LostSiteTest` of `log`; `GatewayLinkTest` |
| JT1, JT6 | Not reached | `DegradedNodesTest` |
| JH2, JH3 | Not reached. JH2 has a second cause: an owner aborts only the latest move that it attempted | `StaleReplicaMoveTest` |
| JH4; JH7; JH9 | Not reached | `PlacementTest`; `MetadataRollbackTest`; `CopyGapsTest` |
| JH8, JH10, JH11; JT2 to JT5, JT7 to JT13 | Not reached | None |

## Wrong contract text

| Bugs | State | Test of what is open |
|---|---|---|
| sdk-5, -7, -8, -9; access-2; features-13; JW2 | Fixed | |
| merge-1 to -14; draft-1, -3 to -7, -10 to -16; features-5, -12, -17; review-11 to -14 | Not reached | By ID. A row of several smaller faults has a test for one |
| JW1; JW4, JW7; JW11 | Not reached | `ScheduleTest`; `open-bugs.test.ts`; `paste-sources.test.ts` |
| draft-8; JW3, JW9, JW10; JX1, JX4 | Not reached | None |

## Word files

| Bugs | State | Test of what is open |
|---|---|---|
| limits-6; word-9, -10; reports-2-1, -3, -4, -5, -6 | Fixed | |
| word-1 to -5, -8, -12 to -15, -17 to -20; reports-2-2, -7, -8, -9; features-1, -2, -3, -6, -7, -11, -15; access-5; draft-2; review-5, -9, -10 | Not reached | By ID |
| review-2; review-4; review-7 | Not reached | Those of word-1; word-5; access-5 |
| review-6 | Not reached. One attempt at a test did not show it | None |
| draft-9, JW12 | Not reached | None |

## Found since

| Bugs | State | Test of what is open |
|---|---|---|
| record-2-1, -3, -4, -5, -6; operator-2-1, -2 | Fixed, with [remainders from reading](../revocations-at-owners.md) | None |
| record-2-2 | From level 6, a cursor has eight copies. All may still be unserved | None |
| operator-2-3 | Fixed for new coordinators. One of 0.5.0 still joins, and is reported | None |
| clients-2-1 to -15 | Not reached | By ID |
| check-leaks-1 to -9 | Fixed, except for one [restore](restore-leaves-thread-empty.md) | `AnchorTrackerTest` |
| check-heap-1, -2; check-sdk-1, -2, -4, -5, -6; check-archive-1 to -4; check-answers-1, -3, -4, -5 | Fixed | |
| check-answers-2 | [Partly fixed](late-extension-revokes-later-token.md) | `RevocationFaultTest` |
| check-heap-3: a conflict's wordings depend on whether typing paused for a second, in 30 of 400 histories. 0.5.0 did not have it | Not reached | None |
| [A restore with a small heap reads large segments](restore-reads-large-segments.md) | Partly fixed | None |
| check-repairs-1, -3, -4, -7 | Fixed | |
| check-repairs-2, -9; and -5, -6, -8, which 0.5.0 did not have | Not reached | By ID |
| check-second-1, -2, -4 | Fixed | |
| check-second-3 | [Not fixed](../thread-activity.md#storage): comparing times as well could reveal a thread under clock skew | None |
| check-sdk-3; check-second-5 | Not reached | By ID |

The testers' [leads](../leads-after-0.5.0.md) are unconfirmed.
