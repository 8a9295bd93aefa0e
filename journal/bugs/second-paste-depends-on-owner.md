# After an owner change, a second paste of one cut had fewer marks

[The earlier fix](new-owner-ends-mark-at-paste.md) left 6 of 51,000 schedules of HTTP cuts and pastes in which a new owner marked less than a single detector, and 2 in which it marked more.

**Cause.** A second paste took the IDs of its cut if the first paste had been deleted again, and with them every mark that this text had gained. The owner that added such a mark need not have the cut in its window, so no checkpoint could tell its successor to replay it.

**Fix.** The result now depends only on what every owner knows.

- A cut gives its IDs once. A later paste is a copy, which is marked if the text had a fault in the version of the cut, even one that has ended since, or a dispute with an edit that had not seen the cut.
- A checkpoint keeps the summary of such a cut after its text has returned, and a matching insert replays to that cut.
- An undeclared insert of two or more characters ends no fault beside it, because it may be a paste. A replacement, a key and a deletion still do.

| Option | Result in seeds 1 to 51,000 |
|---|---|
| Only ignoring a cut once its text has returned | Not run. The scripted case would end its mark on every owner, and a second paste of `300500` could be unmarked |
| A replay of 20,000 entries for each undeclared insert | Not built. It would follow every failover of a room with lagging Java clients |
| A copy that is marked if the text was marked before the cut | No difference between owners. But it lost the marks of a concurrent deletion and of a rewritten fault, and a new owner lacked the summary unless other disputed text was deleted. The random test always has such text |
| The rules above (chosen) | No difference between owners. Against the earlier single detector, 1,526 schedules mark more text, and 46 less: the ones that I read were marks which the first paste had gained later |

I first applied the wider test of a disputed cut to other users' cuts too. That would mark any insert of a `250` which two users had both replaced.

**A denser search,** which is not in the repository, had merges at any step, pastes over a selection, and no disputed deletion at its start. It ran 12,000 seeds without and 12,000 with a concurrent key at half of the pastes.
A new owner marked less in 205 and 183 of them before, and in 0 and 1 now; it marked more in 24 and 21, and now in 4 and 0.
In that one, a character had a fault before the cut and another after it. `EndedFaults` keeps one range of versions for both, so a single detector marks a second paste that has no fault.
