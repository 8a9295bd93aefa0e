# undo-changes-another-word: an undo fused two words, or gave a third number, unmarked

**Found by** a model tester in Chromium, without a race. Release 0.3.0 has it too.

- In `20 500 ml`, Alice deletes `20`, and Bob the space after it. Her undo gives `20500 ml`.
- Alice changes `250` to `350`, and Bob appends `0`. Her undo gives `2500`.
- Alice types `300` over `250`, and Bob corrects that to `30`. Her undo gives `250`.

**Cause.** A step learned only of inserts that touched its spans, and of deletions on both sides of a tombstone.

**Fix.** Each span records the parts of words that touch it. An undo or a redo compares them with the current text, and marks a word that another user has changed (`changed-context.ts`). A redo does not end that mark if it inserts into a word.

**Failed attempt.** Reading the word around each nearby remote entry took 1,125 blocks per entry in `entry-cost.test.ts`, which allows 900. The fix takes 804.

**Test.** The cases on numbers, digits and replacements in `web/client/test/unit/undo-after-remote-change.test.ts`. The tester's 13 cases were repeated in Chromium, and are marked.
