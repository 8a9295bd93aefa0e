# cut-during-move-stops-shard: a network cut during a move left shards unserved

A model tester found it with real processes. While a cell was added and cut off from the old one, 17, 9 and 14 of 256 shards were unserved until the cut ended. Nothing was lost. Release 0.3.0 passes.

**Cause.** The fix of [storage-6](storage-6.md). A takeover cannot fence both majorities, and `Claim.mayMoveFinish` then forbids aborting the move.

**Open.** No fix was tried. An owner whose takeover never finished cannot have ended the move, so it could abort. The cause stays meanwhile, since it closes a loss of edits.
