# verify-loses-its-report: `admin verify` printed none of its findings once a sequencer had stopped

**Found by** a rerun of the script of [operator-3](operator-3.md), in one run of four. In the others the damaged sequencer exited for its salvage just after the command had ended. The script has no supervisor that restarts it.

**Cause.** The retry timeout of one shard ended the command with an exception, which discarded the results of the others.

**Fix.** The command prints the results that it has, and counts the unverified shards as a problem.

**Test.** `BackupFaultTest.verificationCompletesItsReportWithoutASequencer`.

An unserved shard still ended the command earlier, while it read the commit indexes. It now counts those shards as a problem, and verifies the others (`verificationCompletesItsReportAlthoughShardsAreUnserved`, on real processes).
