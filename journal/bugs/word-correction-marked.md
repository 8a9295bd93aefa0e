# word-correction-marked: two typists at one index get a false mark if one deletes or replaces several keys at once

A model tester found it on real processes, in 87 of 100 runs, and also in release 0.3.0.

**Cause.** The SDK took only the deletion of one character for a correction.

**Failed attempt, undone.** `684a9813` took the deletion or replacement of a typist's own last keys for a correction once another user typed beside them. On real processes that left 1 of 30 word deletions and 14 of 30 autocorrections marked, but it [hid a real conflict](own-word-deletion-unmarked.md). What remains of it: a junction stays where it is if the text after it is replaced.

**Failed attempt.** Counting each remote typist's keys, to recognize its correction. That left 1 to 11 of 150, and added work for every nearby entry.

**Open.** The other typist's copy does not know that keys which preceded its own first key were just typed, and a watched word ends at a space. The tests of both kinds in `compositions.test.ts` are expected to fail.
