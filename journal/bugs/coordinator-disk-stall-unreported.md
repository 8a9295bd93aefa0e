# coordinator-disk-stall-unreported: `admin status` was healthy while the leading coordinator's disk stalled

**Found by** a model tester, with a blocked fsync. The runbook's next restart then stopped editing.

**Cause.** ZooKeeper's leader checks only pings, and two followers commit without its disk.

**Fix.** `DiskProbe` syncs one byte every second on a thread of its own. After a failure or 5 s, the report, `admin status`, `/readyz` and a metric say so. The leader does not resign: its shutdown waits for the same disk, and a second restart would lose the quorum under any leader.

**Tests.** `DiskProbeTest`, `AdminDecisionsTest`.
