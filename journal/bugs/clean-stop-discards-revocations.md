# clean-stop-discards-revocations: a clean stop discarded the last 10 s of a sequencer's copy of the revocations

**Found by** a model tester on real processes, in the fix of [coordinators-lose-revocation](coordinators-lose-revocation.md). With one coordinator down, 100 users were revoked, and every sequencer got SIGTERM 1 s later. The other two coordinators lost their disks. After `force-recover`, none of the tokens was revoked, in 2 of 2 runs.

**Cause.** `RevocationStore` wrote its unsaved buckets only on its 10 s timer.

**Fix.** `SequencerNode.stop` submits that write before the handover, so the log's last sync follows it. The same script now keeps 150 of 150 revocations, in 2 of 2 runs.

**Test.** `RevocationRelayTest.restoresRevocationsThatDirectlyPrecedeCleanStop`, which fails without the fix.

**Replaced.** That write missed a revocation that arrived during the handover. It is gone, together with the timer; see [revocation-precedes-its-copy](revocation-precedes-its-copy.md).

**Cost.** At most one more flush of the store per stop, not measured.
