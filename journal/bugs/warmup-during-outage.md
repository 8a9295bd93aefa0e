# warmup-during-outage: a sequencer warmed up while unserved shards waited for it

**Found by** a model tester, on real processes of 0.3.0. All three sequencers lost power, and the third started last. Documents were served 17 to 18.5 s after its start, against 7.4 s without a warm-up.

**Cause.** `OutageDetector` checked only that the other replicas answer. After a power loss they answer, but are unverified and form no quorum.

**Test.** `OutageDetectorTest.sequencerIsAwaitedIfItsPeersAreUnverified`.

**Fix.** The warm-up also ends if a peer's status lists a shared shard as unverified.

**Cost.** One more table read for each check. A status is up to 2 s old, so a node that starts just after its peer was verified may skip the warm-up.

**Measured.** In the same case, the warm-up ended early, and documents were served after 9.9 s (one run, load average 117).
