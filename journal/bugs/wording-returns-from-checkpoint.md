# wording-returns-from-checkpoint: a new owner offered wordings that its predecessor had withdrawn

**Found by** seed 1500004141 of `ScheduleTest`. It was not rare: a search that continued after a failure had 15 more in its first minute.

**Cause.** A checkpoint keeps the wordings of earlier checkpoints, for conflicts that an undo may open again. It also kept those of an open conflict that had since lost its wordings while its text stayed equal. A new owner has no screens, so it found them by the conflict's ID or hunks.

**Fix.** A checkpoint omits stored wordings that would apply to an open conflict which offers none. Its format is unchanged.

**Test.** `WordingsTest.restoresNoWordingOfAnEarlierCheckpointThatIsNoLongerOffered`.
