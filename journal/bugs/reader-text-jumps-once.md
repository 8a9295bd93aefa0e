# reader-text-jumps-once: a reader's text jumps once while others edit above it

**Found by** a model tester, in Chromium on real processes: 65 to 106 px in 6 of 7 runs. It is what remains of [together-3](together-3.md), which drifted by 3,700 px. With long paragraphs the jump was 1,428 px.

**Cause.** A group of over 32 lines is split. The browser skips a new group until its first frame, so `preserveVisibleText` measures it at its estimated height, and the next frame gives it the real one.

**Fix.** A new group that takes over existing lines has `content-visibility: visible` for two animation frames. New groups of new lines, as in a large paste, are still skipped.

**Test.** `remote-edits-and-view.test.ts`, "inserts above it split its group".
