# wording-of-equal-conflict: a new owner offered a conflict the wordings of another one

**Found by** seed 1525007513 of `ScheduleTest`. It does not depend on the replay margin.

Bob moves a word. Alice deletes its line and undoes that, so both copies are marked, and only the first has wordings. A new owner offers them for the second too.

**Cause.** An undo can open a conflict again under another ID, so stored wordings also apply to a passage with the same checksum and a common hunk. One pair of hunks can cause two such passages.

**Fix.** The wordings of an open conflict apply to no other. A checkpoint stores an empty list for a conflict that would otherwise get them once the first has ended. If stored lists with different contents apply, none is offered. The format is unchanged.

**Test.** Two cases of `WordingsTest`, which fail without the fix. The rule for different contents has no scripted test.
