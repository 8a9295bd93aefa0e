# copy-logs-digest-mismatch: a restarted coordinator logged "First digest mismatch"

**Found by** two model testers, four times, on real processes under load.

**Cause.** A leader keeps writing while it sends its tree, so the copy already has some of the transactions that follow it. ZooKeeper skips their digests after such a snapshot from a file, but not after one from a leader.
The mismatch ends with the last of them. They precede the member's own snapshot and are in none of its logs, so `DatabaseCheck` never saw them: the fear that the next start takes the disk for damaged was wrong.

**Fix.** A member compares no digest until its copy is complete. The next transaction checks the whole tree, so a real difference is still logged.

**Test.** `DatabaseCopyTest`, which counted 46 mismatches without the fix. With 8 writers instead of 64, it counted none.
