# guards-1: an edit of 4 kB put the sequencers into a crash loop

A model tester found it in 0.3.0. The edit's original set a long link on a range that other entries had split into 600,000 parts. Each owner ran the logged check and ended with `OutOfMemoryError`.

**Cause.** `BatchReplay` encoded the transformed outline to compare it with the log. In memory the parts share one link, but an encoding repeats it. Past 1 GiB, `ByteWriter` also overflowed when doubling, and copied its buffer for each write.

**Fix.** Outlines are compared as deltas, and their growth is charged ([guards-4](guards-4.md)). Both encoders refuse a delta whose formats exceed the size of any content, before they allocate. `ByteWriter` computes its capacity in a `long`.

**Test.** `CheckCostTest` (`SPLIT_LINK_IN_ORIGINAL`), which runs out of memory without the fix, and `EncodingLimitsTest`.

**Rejected.** Refusing at the 8 MB limit of an edit in the encoders: a Java client must still send a transformed edit that is somewhat too large, so that the owner rejects it in order.
