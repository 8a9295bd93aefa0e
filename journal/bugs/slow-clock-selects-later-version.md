# slow-clock-selects-later-version: a query by time returned text that was written after that time

The fix of [future-stamp-hides-versions](future-stamp-hides-versions.md) caused it, and a model tester found it. The owner's clock stepped back two hours and one edit followed. `?time=` then returned that edit's version for a time before the step.

**Cause.** The correct stamps were over an hour ahead of the clock, and so were disregarded.

**Fix.** The threshold is 15 hours, which exceeds every UTC offset. If the queried time is that far ahead too, the clock is suspect and every stamp counts.

**Cost.** A stamp that is 1 to 15 hours ahead hides the later versions from times before it, as in 0.3.0.

**Tests.** `HistoryTest.findsVersionByTimeWhileClockIsBehindByUtcOffset` and `findsVersionByRecentTimeWhileClockIsMonthsBehind`, which fail without the fix.

That left a clock that is over 15 hours behind. Stamps and queries now [use the median of the sequencers' clocks](future-stamp-hides-versions.md).
