# status-during-removal: admin status reported a missing node and unserved shards during a remove-node

**Found by** a model tester, without any fault. It showed in 3 of 15 samples.

**Cause.** The command did not wait for the status of a node that was being removed, although that still held replicas. It also joined statuses from both sides of a handover.

**Fix.** `ClusterObserver` waits for every node with a replica, and calls a shard unserved only if no status lists it for 1 s. Afterwards 0 of 29 samples were wrong.
The gauge of unserved shards still counts handovers; its alert waits 30 s.

**Test.** `ClusterObserverTest`.

**Cost.** The command takes 1 s longer while a shard is unserved.
