# check-backlog-after-overload: After a crowded room's overload, its conflicts could not be read for minutes

**Found by** a model, while it [tested the recovery from overloads](../overload-recovery.md). In `closing-call`, all servers shared one core with a busy loop for 25 s. Typing recovered within 7 s.
But the owner was still checking 140 s after typing had stopped, and `GET /conflicts` got 503 after 60 s. Nothing was lost.

**Cause.** Every edit of the overload is late, and gets a check.

- A check whose base preceded the previous one started from a snapshot. Only every eighth snapshot is retained, so checks that had fallen behind read about 20,000 entries each, and ran hardly faster than ordinary typing adds them.
- A round replayed the log over every new mark before it applied the quotas. A long round thus made the next one longer.
- Thousands of checks each compared thousands of entries, although the document's marks were full.

**Fix.** `BaseVersions` caches versions at four distances. `MarkTable.limitAdditions` applies the quotas in the marks' own versions. After 2,000 marks from one backlog, `CheckRunner` marks the whole document instead of running the other checks.

| Version, one run each | Load average | Backlog | `GET /conflicts` after typing |
|---|---|---|---|
| Before | 26 to 48 | Remained 140 s after typing stopped | 503 after 60 s |
| **Failed attempt:** the first two changes | 90 to 137 | Remained after 200 s, with about 8,000 entries read per check | 503 after 60 s |
| All three | 67 to 19 | Ended about 35 s after the overload, while typing continued | 200 in 4 ms |

The machine's load differed, and the third change was not run alone.

**Tests.** `CheckBacklogTest`, `CheckBacklogLimitTest`.

**Cost.** After such an overload the whole document is one conflict, and the skipped edits get no wordings. A document with queued checks softly holds three more versions. The keystroke path is unchanged.

**Incomplete lists.** `GET /conflicts` omitted unchecked edits after 5 s. It now answers `overloaded` after 15 s; see `ConflictTest.refusesToListConflictsUntilTheSavedEditsAreChecked`.
