# appended-words-join-new-line: words that were appended to the last line landed in another user's new paragraph

A model tester found it in release 0.4.0.

**Cause.** No edit may insert after the final newline, so Enter and the words are inserts at one index, and the first in the log came first.

**Fix.** The editor sets `insertsFirst` on such words, unless another user has typed there in the last 2 s. The SDK reorders an edit that it has not sent. An Enter that continues its own run of typing, and is sent first but logged second, still takes the words.

**Test.** "words appended to the last clause stay in it" in `web/editor/test/cluster/concurrent-lines.test.ts`.
