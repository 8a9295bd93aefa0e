# small-clock-error-hides-versions: a query by time returns an old version after a clock ran minutes ahead

**Found by** a model, while fixing [future-stamp-hides-versions](future-stamp-hides-versions.md). One entry is stamped 30 minutes ahead. `?time=` then ends before it for every time in those 30 minutes.

**Cause.** An entry carries its owner's wall clock. The stamps 12:00, 12:30, 12:01 arise both if the second is ahead and if the third is behind, and the right answer for 12:05 differs.

**Test.** `HistoryTest.findsVersionByTimeAfterEntryStampedMinutesAhead`.

**Fix.** No rule over the stored stamps is right in both cases. A lower threshold would return text that did not exist yet whenever the reading owner is behind. The owner therefore stamps entries with the median of the sequencers' clocks. Stamps that 0.3.0 wrote stay wrong, which `findsVersionByTimeAfterUncorrectedStamp` shows as an expected failure.
