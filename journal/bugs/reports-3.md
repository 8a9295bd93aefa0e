# reports-3: a sequencer of the lost cluster made a later restart stop every shard

**Found by** a model tester, on real processes of 0.3.0. A sequencer was suspended during a restore, and then ran for 8 s. At the next routine restart, two
healthy sequencers exited with "was rolled back".

**Cause.** A sequencer compared cluster IDs only at its start, and reconnected to whatever answered at the coordinators' addresses. It stored its
observations of the earlier `sequencer-1` and `sequencer-2` in the new cluster, where they passed for proof of a rollback.

**Fix.** Every metadata store binds its `ClusterIdentity` (see [reports-1](reports-1.md)) to the first cluster record that it reads. `SessionConnector` reads
that record before it uses a new session, and treats coordinators with another record, or none, as unreachable. No report can then be stored in another
cluster, so the records themselves need no cluster ID. A surviving sequencer of 0.3.0 lacks the check, and must be stopped.

**Test.** `ForeignClusterTest.nodeOfEarlierClusterCannotReadOrWrite`.

**Cost.** One more read for each new session. Not measured.
