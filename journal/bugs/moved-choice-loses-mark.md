# moved-choice-loses-mark: an undo or a restore brings merged text back unmarked after its choice was moved

**Open.** A model tester's random edits showed it in 2 of 1,200 seeds, against 55 on 0.3.0. A user resolves `300500` as `300`, moves that with its surrounding words, and then deletes it or moves it again. A restore, or the undo of every step, returns `300500` without a mark.

**Cause.** Not investigated.

**Expected to fail.** `MarkPersistenceTest.reopensOnARestoreAfterTheChoiceIsMovedAndDeleted` and `reopensOnUndosAfterTheChoiceIsMovedTwice` replay the two seeds.
