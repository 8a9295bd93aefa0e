# catch-up-misses-owner-tail: over a slow link, a restarted replica of a busy shard never became ready

**Found by** a model tester, on real processes: one shard with 3 MB/s of edits, and a round trip of 300 ms. The replica received at the write rate, and stayed unready for the 50 to 100 s observed. Nothing was lost.

**Cause.** The owner replicates only to a follower whose log connects to its memory, and applies its tail at 1 MiB. Two round trips pass between the last page of a catch-up and the reply to the next probe.
By then the owner had applied another batch, and ordered another catch-up. [catch-up-trails-applied-index](catch-up-trails-applied-index.md) had covered only an owner with a backlog.

**Fix.** For 1.5 s after such a page, its source applies that shard at 8 MiB instead of 1 MiB. The timed applies continue, and a node that is short of memory ends the delay.

**Test.** `ReplicaLagTest.catchUpEndsAlthoughOwnerAppliesBatchInEachRoundTrip`, which fails without the fix. With the tester's script, the replica was ready after 9 and 12 s, and not within 50 s before the fix.

**Cost.** Up to 7 MiB more memory for such a shard during that time. The typists' median was 26 to 59 ms, against 34 to 51 ms, on a loaded machine.

**Limit.** By calculation, a shard that appends over 7 MiB in two round trips still outruns a catch-up. At 300 ms, that is 12 MB/s.
