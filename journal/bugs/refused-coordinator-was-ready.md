# refused-coordinator-was-ready: a rolling upgrade from below level 4 stopped every coordinator

**Found by** a model, in the logs of a tester's script that upgrades a running cluster of level 2. No release had it.

**Cause.** A coordinator [watches the sequencers for 5 s](../lowest-level.md) before it refuses such a cluster, but passed `/readyz` meanwhile. The script followed the runbook, and had restarted all three coordinators and stopped a sequencer before the first one halted. The quorum was then gone.

**Fix.** A coordinator is unready until that check has passed. From level 4 the check is one read.

**Test.** `LevelReadinessTest`, which fails without the fix, and `LevelMigrationTest`.
