# undo-marks-equal-neighbor: an undo's mark includes an equal word beside text that was restored in parts

**Found by** the property test of [undo-misses-revised-text](undo-misses-revised-text.md).

Bob deletes Alice's `so not `, and restores it in two parts before another `not`. Her undo's mark includes that word too.

**Cause.** After the first part, the text reads `so not`, as if all of it had been restored.

**Open.** The restoration of the other word has the same entries, so no rule on entries can tell the two apart. It only widens a mark.

**Test.** "does not mark an equal word beside text that is restored in parts" in `web/client/test/unit/undo-after-remote-change.test.ts` is expected to fail.
