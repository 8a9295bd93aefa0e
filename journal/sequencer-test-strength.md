# Do the sequencer's tests catch a missing rule?

Each rule was removed from the code in turn, and the `sequencer` tests were run. "Randomized" is `RandomizedEditingTest`
with 150 seeds.

| Fault | Randomized | Named test |
|---|---|---|
| A pipelined edit is transformed against the raw log | caught | `transformsPipelinedEditThroughBridge` |
| The deferred part of a bridge is not transformed | caught | `transformsPipelinedEditThroughBridge` |
| A bridge is used although it starts after `baseSeq` | missed | `asksForResendWhenBridgeStartsAfterBaseSeq` |
| An edit that transforms to nothing is dropped | caught | `logsEditThatTransformsToNothing` |
| A rejection is reported before its closure commits | not exercised | `reportsRejectionOnlyOnceClosureHasCommitted` |
| A closure is not logged | not exercised | `keepsClientClosedAfterFailoverWhenDelayedDuplicateHasBecomeValid` |
| Deduplication ignores unapplied entries at a takeover | caught | `ignoresDuplicateAfterFailoverWhetherAppliedOrNot` |
| `minBaseSeq` is an uncommitted number | caught | `revealsNoUncommittedNumber` |
| A document with an uncommitted edit is evicted | caught | `evictsDocumentOnlyAfterItsWriteCommits` |
| A read skips the epoch confirmation | not exercised | `answersNothingThatDependsOnLogEndWithoutQuorum` |
| A client's row leaves memory before it is stored | missed | `remembersIdleClientsUntilTheirRowsAreStoredAndThenReadsThemAgain` |
| A read returns uncommitted content | not exercised | `withholdsUncommittedContentFromConfirmedRead` |

At first no test caught the last two. Their tests were written afterwards, and fail with the fault in place.
