# undo-alignment-blocks-copy: one entry blocked a copy for seconds after a large own paste

**Found by** a model tester, on real processes. It was a regression of `fedcd9cd`.

Alice pastes 400 kB. Bob rewrites it in edits of 64 passages, or restores 64 deleted sections. One entry blocked her SDK for 3 to 9 s.

**Cause.** Each of 64 inserts was aligned with each of 128 deleted passages.

**Fix.** An exact restoration needs no alignment. Otherwise an insert is aligned with about twice its own length of passages, which four samples of each select.

**Test.** "does linear work for entries that rewrite many passages" in the SDK's `entry-cost.test.ts`, which fails without the fix.

**Cost.** The tester's rewrite still blocks the SDK for 1.3 s on a machine with four times more load than cores. It does so only in a copy whose undo steps hold that text.
