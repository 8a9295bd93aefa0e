# successive-copies-end-late: several drains in a row missed the simulator's timeout for a repair

**Found by** the simulator, in seed 50546594, one of 100,000 on `6382b87c`. The shard was served, and its moves progressed.

**Cause.** Four drained sequencers needed successive copies of one shard. With pages of 512 bytes and delays of up to 32 ms, one copy took 28 s, and the last had just begun after 60 s. The default page has 1 MiB.

**Open, with no attempt at a fix.** The timeout is unchanged.

**Test.** `SeedSearchTest.successiveCopiesEndInTime` is an expected failure. A change to the product can change what that seed does.
