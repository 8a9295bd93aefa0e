# known-choice-reverts-later-changes: choosing a wording reverted a third user's deletion or format

The docs of release 0.3.0 listed it as a limit, and a model tester reproduced it.

**Cause.** A choice replaces the whole passage by a slice of an earlier version, and only an insert withdrew the wordings.

**Fix.** Wordings are offered only while the passage is as they found it. A format removes them. After a deletion they are kept, because they also recognize a resolution by Backspace, and they return with an undo.

A model's review found the same fault next to the passage: a third user appended `0` to `300500`, and the choice `300` saved `3000`. Such an insert now hides the wordings, as does one beside a passage whose wording has deleted words.

**Wrong guess.** Removing the wordings at that insert. A third late author's text is such an insert too, so conflicts of three users lost two wordings. They return once a conflict that includes the insert is stored, because a choice leaves that one open.

**Tests.** `MarkTableTest.offersNoWordingThatRevertsOrJoinsAThirdUsersChange`, `MarkPersistenceTest.offersNoWordingThatRevertsAFormat`.

**Concurrent formats.** A format that is concurrent with the choice goes with the text that it applied to. `FormatComparison` marks the wording that lacks it: on real processes, it did in 80 of 80 cases of order, format and client. [Carrying the format over](repair-entry-changes-text.md) struck the chosen number for a strikethrough of the rejected one. One gap remained: a copy that had received the format, but not yet the owner's withdrawal, still offered the wordings, and that choice was concurrent with nothing. The SDK now drops them with the entry, also for a deletion.

**Tests of that.** "marks a wording that lacks a concurrent format" in the SDK's cluster test `conflicts.test.ts`, and "withholds a wording that would revert a change" in its unit test.
