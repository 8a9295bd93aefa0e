# reader-text-jumps-once: a reader's text jumps once while others edit above it

**Found by** a model tester, in Chromium on real processes: 65 to 106 px in 6 of 7 runs. It is what remains of [together-3](together-3.md), which drifted by 3,700 px. With long paragraphs the jump was 1,428 px.

**Cause.** A group of over 32 lines is split. The browser skips a new group until its first frame, so `preserveVisibleText` measures it at its estimated height, and the next frame gives it the real one.

**Open.** In an attempt, a new group that takes over existing lines had `content-visibility: visible` for two animation frames. The test below then passed, and the tester's case moved by at most 1 px in 4 of 4 runs. The change affects every long document and was not run through the whole browser suites, so it is not included.

**Test.** `remote-edits-and-view.test.ts`, "inserts above it split its group", is expected to fail.
