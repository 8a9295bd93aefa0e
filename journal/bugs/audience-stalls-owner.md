# audience-stalls-owner: 5,000 viewers broke promise 5, also for other documents

**Found by** a model tester, on real processes: a p99 of 221 and 320 ms with 300 typists and 5,000 viewers, and an evicted sequencer.

**Cause.** Every 2 s, `ParticipantList.addEntries` moved every participant's selection through all new entries in one pass, including the participants beyond the 1,000 that are listed.

**Fix.** Only listed selections follow the entries, in passes of at most 64 entries. An unlisted participant's report is stored as it is. When it becomes listed, its selection is advanced if the entries are still retained, and otherwise it is asked for a new report.
Composing the entries into one index map would make an entry's cost logarithmic in the listed count too; that was not built, because the count is bounded.

| Viewers beside 300 typists; thread CPU of the list alone, three alternating runs | µs per entry, before | After | Longest call in ms, before | After |
|---|---|---|---|---|
| 1,000 | 13 to 15 | 13 to 18 | 55 to 62 | 1.2 to 1.8 |
| 5,000 | 68 to 73 | 12 to 18 | 304 to 351 | 1.1 to 2.6 |
| 20,000 | 248 to 323 | 12 to 13 | 1,112 to 1,563 | 1.2 to 1.3 |

The tester's script ran once per variant, with servers and clients on three saturated cores, so it shows no bound: the room's p99 was 1,660 ms before, 380 ms after, and 600 ms after without presence.

**The same kind on a gateway.** Each departure searched all sessions of the document for a later connection of its client. 20,000 departures took 39 to 83 s of a simulated gateway's loop, and take 0.2 to 0.4 s with an index by participant. No test counts that work.

**Test.** `ParticipantListTest.entryCostDoesNotGrowWithAudience` counts the transformations for 20,000 viewers.
