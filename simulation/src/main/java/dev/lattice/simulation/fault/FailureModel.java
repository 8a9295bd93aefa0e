package dev.lattice.simulation.fault;

import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.simulation.check.DocumentHistory;
import dev.lattice.simulation.cluster.SequencerHost;
import dev.lattice.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a schedule within what the design survives without an operator. Any number of nodes may be down, paused or cut
 * off at once, but:
 *
 * <ul>
 *   <li>a disk loses data only once the previous one is repaired;
 *   <li>from the loss of a machine until its replacement, no other sequencer restarts, because a replica that cannot
 *       prove its disk current would wait for the lost one.
 * </ul>
 */
final class FailureModel {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** The second fsync from now holds everything that a node has in memory now. */
    private static final int REQUIRED_SYNC_COUNT = 2;

    private record RepairTarget(long syncCount, Map<String, Long> committedSeqs) {}

    private final SimulatedCluster cluster;
    private @Nullable SequencerHost damagedHost;
    private @Nullable RepairTarget repairTarget;
    private @Nullable SequencerHost lostHost;

    FailureModel(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Returns whether {@code damage} to {@code host} is allowed now, and if so records it. */
    boolean tryAdmitDamage(Fault.Damage damage, SequencerHost host) {
        boolean replacing = lostHost != null && isReferenced(lostHost.getName());
        boolean allowed = switch (damage) {
            case NONE, SLOWNESS, STALLS -> true;
            case RESTART -> !replacing;
            case DATA_LOSS -> !replacing && (damagedHost == null || damagedHost == host);
            case MACHINE_LOSS ->
                lostHost == null
                        && damagedHost == null
                        && cluster.getSequencers().stream().allMatch(SequencerHost::isReady);
        };
        if (allowed && damage == Fault.Damage.MACHINE_LOSS) {
            lostHost = host;
        } else if (allowed && damage == Fault.Damage.DATA_LOSS) {
            if (damagedHost == null) {
                schedulePoll(host);
            }
            damagedHost = host;
            repairTarget = null;
        }
        return allowed;
    }

    /** A node that a plan names may still become a replica, even after its loss. */
    private boolean isReferenced(String nodeId) {
        return cluster.isMember(nodeId)
                || cluster.getCoordinator().getRecords(MetadataTable.PLANS).values().stream()
                        .anyMatch(plan -> plan.value().targetReplicas().contains(nodeId));
    }

    private void schedulePoll(SequencerHost host) {
        cluster.getContext().getSimulation().schedule(POLL_INTERVAL.toNanos(), () -> {
            if (!host.isReady() || !host.getStoredReplicas().listDamagedShards().isEmpty()) {
                repairTarget = null;
            } else if (repairTarget == null) {
                repairTarget = new RepairTarget(
                        host.getSyncCount() + REQUIRED_SYNC_COUNT,
                        cluster.getCommitCheck().listHistories().stream()
                                .collect(Collectors.toMap(
                                        DocumentHistory::getDocumentId, DocumentHistory::getCommittedSeq)));
            } else if (hasReached(host, repairTarget)) {
                cluster.getContext().countPath("disk.repaired");
                damagedHost = null;
                return;
            }
            schedulePoll(host);
        });
    }

    private boolean hasReached(SequencerHost host, RepairTarget target) {
        return host.getSyncCount() >= target.syncCount()
                && target.committedSeqs().entrySet().stream()
                        .allMatch(document ->
                                !cluster.getRecord(document.getKey()).replicas().contains(host.getName())
                                        || host.getStoredReplicas().hasEntry(document.getKey(), document.getValue()));
    }
}
