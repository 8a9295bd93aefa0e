# word-joined-by-two-deletions: a word that nobody wrote had no mark

**Found by** seed 1500014408 of `ScheduleTest`.

Alice and Carol each delete one of the two newlines in `USD\n\nmaybe`, and Carol keeps the marked result. Bob, who has not yet seen the deletions, types a space after `may`. `USDmay` has no mark.

**Cause.** The text that an unseen deletion makes an author misread was taken from the words that it changed on its own screen. Neither deletion changed a word there.

**Fix.** It includes the neighbors that the deletion has only in the log, apart from separators.

**Test.** `SeveralClientsTest.marksAWordThatIsSplitOffTextWhichTwoUnseenDeletionsHaveJoined`.
