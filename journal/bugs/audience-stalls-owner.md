# audience-stalls-owner: 5,000 viewers broke promise 5, also for other documents

**Found by** a model tester, on real processes: a p99 of 221 and 320 ms with 300 typists and 5,000 viewers, and an evicted sequencer.

**Cause.** Every 2 s, `ParticipantList.addEntries` moved every participant's selection through all new entries in one pass, including the participants beyond the 1,000 that are listed.

**Fix.** Only listed selections follow the entries, in passes of at most 64 entries. An unlisted participant's report is stored as it is. When it becomes listed, its selection is advanced if the entries are still retained, and otherwise it is asked for a new report.
Composing the entries into one index map would make an entry's cost logarithmic in the listed count too; that was not built, because the count is bounded.

**Test.** `ParticipantListTest.entryCostDoesNotGrowWithAudience` counts the transformations for 20,000 viewers.
