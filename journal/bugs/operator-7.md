# operator-7: `raise-level` ignored a drained sequencer of an earlier release

**Found by** a model tester, on real processes of 0.3.0. The node was stopped for maintenance, and could not have returned.

**Cause.** The command asked for the *missing* sequencers, which excludes drained ones because they do not make a cluster unhealthy.

**Fix.** A drained sequencer that does not report is an obstacle too. Start it, or remove it.

**Test.** `ClusterReleasesTest.namesDrainedSequencerThatIsStopped`.
