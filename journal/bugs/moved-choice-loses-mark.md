# moved-choice-loses-mark: an undo or a restore brings merged text back unmarked after its choice was moved

A model tester's random edits showed it in 2 of 1,200 seeds, against 55 on 0.3.0. A user resolves `300500` as `300`, moves that with its surrounding words, and then deletes it or moves it again. A restore, or the undo of every step, returns `300500` without a mark.

**Cause.** An ended mark followed the chosen text, and remembered only its last cut. Once a paste was too short to recognize, the position was lost for good.

**Fix.** A mark stores its last open periods, each with the passage and 32 characters on both sides (`OpenPeriods`). An insert that makes the document read so again reopens it, wherever that is, unless the contract already had that text twice.

**Tests.** `MarkReturnPropertyTest.reopensAConflictWhenEveryEditIsUndone` failed in 4 of 1,000 seeds before the fix. `MarkPersistenceTest.reopensOnARestoreAfterTheChoiceIsMovedAndDeleted` and `reopensOnUndosAfterTheChoiceIsMovedTwice` replay the tester's seeds.
