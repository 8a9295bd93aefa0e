# After an owner change, a paste of unmarked text ended a mark

`UndeclaredMovesTest` found it before the release, in 6 of 10,000 schedules of HTTP cuts and pastes with a new owner after each edit, and at first excluded such pastes.

**Cause.** A user who types into a word that nobody wrote has written the result, which ends its faults. One who pastes a cut has not, so `EndedFaults` gives the characters beside the paste the faults that they had at the cut.
A new owner's window lacked the cut, and its checkpoint summarizes only cuts of disputed text. It took the paste for typed text.

**Fix.** An undeclared insert of two or more characters beside an open or ended dispute extends the window to the start of that dispute, by at most 20,000 entries. Only a later cut can have seen the fault.
No format changes, and the replay is in the conflict worker. The random test now pastes every cut, and failed at seed 565 before.

| Option | Result |
|---|---|
| A hash of every deletion in the checkpoint | Not built. A detector that starts at the first dispute has no earlier deletions either |
| A replay of 20,000 entries for each such insert | Not built. It would cost [200 to 600 ms](../takeover-cost.md) in each long document where a lagging Java client composes keys beside a mark |
| A replay to the start of the dispute (chosen) | No difference in seeds 1 to 10,000 |

**What still differed,** until [a later fix](second-paste-depends-on-owner.md). Of seeds 1 to 51,000, six have fewer marks (14382, 15469, 27634, 38422, 43325, 43494) and two have more. With a concurrent edit at half of the pastes, 5 of 6,000 differ, all with more marks; 11 differed before.

All six paste one cut *twice*. The text returns with the first paste, and is deleted again within another range. A single detector matches the second paste with the first cut, and applies the marks of the second deletion, which the pasted version never had.
A new owner does not replay that cut, and takes the paste for typed text. In two, that ends a mark; in four, the pasted text stays unmarked. `keepsTheMarkAtASecondPasteAfterAnOwnerChange` was expected to fail.
Ignoring a cut once its text has returned should make both agree, but by removing marks from the single detector. I did not change that rule without a long search of schedules.

20,000 SDK schedules from 1700000001 and 500 simulator seeds from 815110000 passed with the fix. Its cost under load was not measured.
