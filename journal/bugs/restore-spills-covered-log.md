# A restore kept log that its base copies already held

**Found** by the first restore of 2 million contracts, on real machines. The command filled its 24 GB of temporary space at segment 430 of 719, and ended with "Cannot write to a temporary file". It had written nothing to the cluster.

**Cause.** The scan of segments starts at the oldest base copy of any shard, and `ShardLog` kept every page from there on. The replay then dropped the entries that a newer copy held. Smaller restores had copies of one age, or fitted on the disk.

**Fix.** `ShardLog` skips a page that ends at or before its index. The error names the directory, the size and the cause. `ShardLogTest` fails without the fix.
