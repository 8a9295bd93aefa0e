# future-stamp-hides-versions: a query by time returned an old version

The [design of the history](../history.md) accepted it: after one entry that was stamped a year ahead, queries by time ended before that entry for a year.

**Cause.** One machine's clock stamped the entries.

**First attempt.** A query disregards a stamp that is [far ahead](slow-clock-selects-later-version.md). That rule remains for stored stamps, but no rule can be right for all:
the stamps 0, 100, 50 result both from a second entry that was stamped too late and from a third that was stamped too early. At time 75, the answers are 3 and 1.

**Fix.** No wrong stamp is written. Gateways already read every sequencer's clock, for tokens. They now send each sequencer the median, and `StampClock` uses it while
the own clock differs by 1 s or more. It advances with the monotonic clock, so a step has no effect before the next report either. Earlier releases ignore the message.

A model tester found that stamps then kept the old time for 5 s after all clocks had stepped. A gateway now asks at once when its own steps (`ClockSkewTest.followsStepOfAllClocksWithinOneTick`).

**Limits.** Stamps of 0.3.0, about 100 ms after a step of all clocks, an error under 1 s, and a majority of wrong clocks.

**Tests.** `HistoryTest.findsVersionByTimeAfterEntryStampedMinutesAhead`, `findsVersionByTimeNearClockThatIsDaysBehind` and
`ClockSkewTest.tellsEachSequencerTheTrueTimeAlthoughOneHasWrongClock`. On real processes, with the owner's clock at +30 minutes, -2 days, +1 year and -2 hours, 6 of 6 queries were right.

**Cost.** One read of the monotonic clock per edit, and one message per link in 5 s. Not measured.
