# gaps-outrun-intact-replica: one bad block made a document unreadable

**Found by** the simulator, with seed 9515966 of `eddf732b`. It was not run on real processes.

**Cause.** One replica had a bad block, a second was in the middle of a copy, and the intact third was down. The second [copied the gaps](damaged-shard-not-copied.md) of the first, and the two served without the third, which then neither caught up nor repaired them.

**Fix.** A member accepts gaps only while every other member is reachable. The intact replica can still fail in the lease timeout before such a copy, or before the repair that follows it. That happened, and [the source now decides](gaps-copied-beside-intact-replica.md).

**Test.** `CopyGapsTest.memberAcceptsNoGapWhileAnotherMemberIsDown`.

**Cost.** In that state the shard waits for the third replica.
