package dev.lattice.simulation.cluster;

import dev.lattice.coordination.NodeView;
import dev.lattice.coordination.zookeeper.ShardRecoveryPlanner;
import dev.lattice.coordination.zookeeper.ShardRecoveryPlanner.Recovery;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.runtime.MetadataStore.Versioned;
import dev.lattice.testkit.SimulatedCoordinator;
import java.util.List;
import java.util.Map;

/** Follows the runbook for lost coordinator writes, with the planner of {@code admin force-recover --lost-writes}. */
public final class RecoveryOperator {
    private final SimulatedCluster cluster;
    private final SimulatedCoordinator coordinator;
    private long activationCount;
    private boolean isFinished;

    public RecoveryOperator(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.coordinator = cluster.getCoordinator();
    }

    /** An active operator repeats the recovery, because a shard can stop long after its record was lost. */
    public void setActive(boolean active) {
        activationCount++;
        isFinished = false;
        if (active) {
            scheduleStep(this::observeShards);
        }
    }

    /** Returns whether the latest observation has found every shard served under its stored record. */
    public boolean isFinished() {
        return isFinished;
    }

    private void observeShards() {
        var records = coordinator.getRecords(MetadataTable.SHARDS);
        var earlierStatuses = coordinator.getRecords(MetadataTable.STATUSES);
        scheduleStep(() -> {
            var planner = new ShardRecoveryPlanner(
                    records.values(), earlierStatuses, coordinator.getRecords(MetadataTable.STATUSES));
            planner.planRecoveries(List.of(), true).forEach(this::writeRecovery);
            restartOwnersOfLostRecords(records);
            isFinished = cluster.isHealthy();
            observeShards();
        });
    }

    private void writeRecovery(Recovery recovery) {
        ShardRecord record = recovery.record();
        if (cluster.getRecord(record.shard()).equals(recovery.expectedRecord())) {
            cluster.getContext().countPath("fault.forced-recovery");
            coordinator.putRecord(MetadataTable.SHARDS, Integer.toString(record.shard()), record);
        }
    }

    /** Such an owner can neither hand its shard over nor move it. */
    private void restartOwnersOfLostRecords(Map<String, Versioned<ShardRecord>> earlierRecords) {
        for (Versioned<ShardRecord> earlier : earlierRecords.values()) {
            ShardRecord record = earlier.value();
            if (record.equals(cluster.getRecord(record.shard()))
                    && !cluster.getCommitCheck().isLatestServed(record)) {
                for (SequencerHost host : cluster.getSequencers()) {
                    if (host.isServing(record.shard())) {
                        cluster.getContext().traceEvent("Restarting " + host.getName() + ", whose record was lost");
                        host.kill();
                        host.start();
                    }
                }
            }
        }
    }

    private void scheduleStep(Runnable step) {
        long activation = activationCount;
        cluster.getContext().getSimulation().schedule(NodeView.SILENCE_TIMEOUT.toNanos(), () -> {
            if (activation == activationCount) {
                step.run();
            }
        });
    }
}
