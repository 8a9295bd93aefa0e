# joining-test-exceeds-queue: a browser test failed when its window opened slowly

**Found by** CI, on `fbca7845`. Every assertion held, but the run had 375 unhandled rejections with `too_many_pending_edits`.

**Cause.** The test was wrong. While a window opened, it submitted up to 1,500 separate edits a second. The SDK has 8 in flight, and refuses a further one while 1,000 wait, as documented. A slow opening therefore filled the queue.

**Wrong guess.** That commits had become slower. On a loaded machine, one client saved 469 to 654 such edits a second with 0.3.0, and 536 to 651 with `fbca7845` (six alternating runs of 4 s each). Both refused edits in every run.

**Fix.** The test submits at the same rate whenever the queue has room. It now also requires that every edit is saved, and compares the window with the submitted digits instead of another copy.

**Test.** "a window that joins during a stream of edits misses none" in `undo-and-caret.test.ts`. With the opening delayed by 6 s, the old form had 3,105 rejections and the new one passed. A pause of the sequencers for 1.5 s did not reproduce it.
