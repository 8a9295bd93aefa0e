# words-land-in-new-last-line: words appended to the last line landed in another user's new paragraph

**Found by** a model tester, in Chromium.

**Cause.** Nothing may be inserted after the final newline, so the words and the new line are inserts at one index, and the earlier entry comes first.

**Fix.** An edit that was never sent changes its flag so that the words come first. If both edits were sent, the order is the log's, and the passage is marked. Flagging every append at the end would split the words of two typists there.

**Test.** "Words that are appended to the last line" in `web/client/test/cluster/simulated/concurrent-edits.test.ts`, which fails without the fix.
