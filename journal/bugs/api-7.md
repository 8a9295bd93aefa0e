# api-7: a twice restored clause was credited to the first restorer

A model tester found it on `672cf1ba`, with real processes. It showed if the redline began after the first restore.

**Cause and fix.** The replay from the creation to a source version before `from` looked for no restores. It now does.

**Test.** `RestoringEditTest.creditsTwiceRestoredClauseToItsWriter`, which fails without the fix. The fix costs one more scan of those entries (not measured separately).
