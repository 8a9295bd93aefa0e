# future-stamp-hides-versions: a query by time returned an old version

The [design of the history](../history.md) accepted it: after one entry that was stamped a year ahead, queries by time ended before that entry for a year.

**Fix.** A stamp that is [far ahead](slow-clock-selects-later-version.md) of the owner's clock no longer ends the scan. Such an entry is included if a later one is. A smaller error, or one whose stamp the clock has reached, still hides the later versions from times before that stamp: the log cannot tell it from a clock that fell behind afterwards. Choosing the version that contradicts the fewest stamps was not built, because a clock that is behind for many entries would return text that did not exist yet.

**Test.** `HistoryTest.findsVersionByTimeAfterEntryStampedFarInFuture`, which fails without the fix. It costs one comparison for each entry stamped after the time.
