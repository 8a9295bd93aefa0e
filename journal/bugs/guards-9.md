# guards-9: a redline ended sequencers with OutOfMemoryError

A model tester found it on `672cf1ba`, with real processes. One case had 6,000,000 separate inserts. The other had 700 entries under the IDs of restores of a version with 4,000,000 characters.

**Cause.** Only the two snapshots were charged. Each restore kept its own copy of the deleted text. A model's review found three more: each paste had a new budget of comparisons, a format edit rewrote any number of spans, and comparing two lines of any length counted as one step.

**Fix.** One `CostMeter` covers a redline or a restore, which gets `document_too_large` past its limits. Restores share a source version until its last use, and tokens are compared as numbers. The separate budget for restores is gone: past it the redline named the wrong user. Copies of the two texts and the response are not metered, because the document's limits bound them.

The first case is refused after 2.2 s on a heap of 1 GiB. The second script now ends at the gateway's refusal of the IDs.

**Tests.** `RedlineCostTest`. Its four refusals fail without the fix. The case of 700 entries requires the exact redline within 20 MB. It fails if the source version is charged once per restore, and passes without a meter.

## Cost

Median milliseconds of nine runs of `HistoryBenchmark`, on a million edits. All six processes ran at once, at a load average of 29 to 80. The change includes the fixes of api-7, 10, 14, 19, 20 and 21, guards-5 and drafting-D7, which were not timed separately.

| Workload | Redline before | After | Restore before | After |
|---|---|---|---|---|
| Recorded typing | 1,093 | 1,450 | 110 | 236 |
| Room | 2,732 | 3,245 | 404 | 635 |
| Scattered | 5,164 | 9,786 | 396 | 628 |

None reaches the limits of a heap of 4 GiB.
