# copy-repeated-after-owner-change: A shard copy that outlasted the retention period started over if the owner had changed

**Found by** the simulator, whose retention period is a few seconds instead of 10 minutes. Nothing was lost.

**Cause.** The source retains its entries during a copy, but the receiver then asked the new owner, which had not.

**Fix.** The receiver first catches up from the source of its copy.

**Test.** `StorageTest.copyThatOutlastsRetentionIsNotRepeatedAfterOwnerChange`. A first attempt covered only copies that had been interrupted, and failed it.
