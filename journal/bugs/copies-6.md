# copies-6: After the sequencers were replaced, a gateway answered 503 after 1 s of an ordinary failover

**Found by** a model tester, on real processes of 0.3.0.

**Cause.** A gateway takes itself for cut off if most sequencers are silent. It counted every one that had ever registered, so three removed ones and one paused owner were a majority.

**Fix.** The shard map lists the drained and removed sequencers, in a field that older gateways ignore. Their silence does not count.

**Tests.** `RoutingByDocumentTest.silenceOfRemovedSequencersDoesNotMakeFailoverLookLikePartition`, `LiveLinkTest.announcesDrainedSequencerUntilItIsActivated`.

**Cost.** Each sequencer watches one more small table. Nodes still dial removed sequencers.
