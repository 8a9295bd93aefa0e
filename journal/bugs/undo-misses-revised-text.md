# undo-misses-revised-text: an undo did nothing, unmarked, after another user had moved and revised its text

**Found by** a model tester, on real processes.

Alice types a sentence. Bob moves it and adds a comma, or deletes her words in two steps and undoes that. Her undo was empty and unmarked, and a freeze succeeded.

**Cause.** After `3d8b6ee8`, an insert was recognized only if it equaled one deletion, and the undo searched the document for that old text.

**Fix.** `MovedText` aligns each insert with the passages that were deleted, once, and then follows the step's text in it by index, in a second span list.
So it follows later revisions, further moves, a revision that is composed with the paste, and a copy whose original is then deleted. Text that returns after the undo is marked when it returns.

**Failed attempt.** The first version aligned only whole words of the insert. The new property test showed that undos can restore a word in parts, so the insert that completes a passage now counts for all of it, also where an earlier part matched the wrong one of two equal words (seeds 7 and 11).

**Limits.** The log does not say that an insert is a paste, so the thresholds in docs/lawyers/conflicts.md decide. The remaining cases are in [undo-marks-equal-insert](undo-marks-equal-insert.md) and [undo-marks-equal-neighbor](undo-marks-equal-neighbor.md).

**Test.** `web/client/test/unit/undo-after-remote-change.test.ts`: the cases on moved typing and restored words, and the property test "an undo marks its moved text". They fail without the fix. The tester's cases were repeated on a cluster.

**Cost.** 1% to 3% more executed blocks per entry in `entry-cost.test.ts`. Receiving a revised move of 835,000 characters of own text blocked the SDK for 0.5 s on a loaded machine.
