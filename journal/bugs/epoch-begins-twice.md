# epoch-begins-twice: the uncommitted log of a resumed owner's first takeover won over the commits of its second

**Found by** the Spin model of the log. An owner adopted a long log and replicated its epoch's first entry to one peer. It resumed from a snapshot that preceded the takeover, adopted the other peer's shorter log, and committed entries of the same epoch at lower indexes. The next takeover chose the first peer's log, which was higher.

**Cause.** Forks were found only by checksums at a common position of one epoch, and these logs have none.

**Fix.** A log also contradicts a position of its last epoch if its own entries of that epoch begin later. The summary already shows where they begin, so no message changes.

**Test.** `ForkedTakeoverTest`. Without the fix, the first peer takes over with its log, and the shard stops because the other has diverged from it.
