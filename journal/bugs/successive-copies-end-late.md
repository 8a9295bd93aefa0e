# successive-copies-end-late: several drains in a row missed the simulator's timeout for a repair

**Found by** the simulator, in seed 50546594, one of 100,000 on `6382b87c`. The shard was served, and its moves progressed.

**Cause.** Four drained sequencers needed successive copies of one shard. With pages of 512 bytes and delays of up to 32 ms, one copy took 28 s, and the last had just begun after 60 s. The default page has 1 MiB.

**Fix.** A copy waited a round trip for each page. While that takes over 25 ms and four times as long as the throttle, a page now grows to eight times its size, and it shrinks once a round trip takes a quarter of the lease. The timeout is unchanged.

**Tests.** `ReplicaLagTest.copyOverLongRoundTripEnlargesItsChunks`. The seed passes too, but other changes have given it another schedule.
