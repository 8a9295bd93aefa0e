# copies-1: One new sequencer that its peers could not reach stopped the repair of a lost one

**Found by** a model tester, on real processes of 0.3.0: 0 of 48 replicas were rebuilt after 12 times `--replace-after`.

**Cause.** A move ended only if its destination stopped reporting. Eight balancing moves held the unreachable node's limit for good, and every repair waited for that node, because it had the fewest replicas.

**Fix.** Each status counts the pages of transfers that the node has received. `MoveTracker` cancels the moves toward a node if neither they nor that count have changed for 15 s, or if the node is degraded. For 30 s, doubling to 4 minutes, a stalled node
then gets only the repairs and drains that no other node can take.

**Rejected, not built.** A timeout for each move would cancel the copy of a large shard. A backoff for each shard and node would make every eighth repair wait 15 s.

**Test.** `StalledMoveTest`.

**Cost.** A replica that was repaired during a backoff may move again for balance or zones. Moves toward a sequencer of 0.3.0, which reports no count, are cancelled only if it is degraded.
