package dev.lattice.coordination.placement;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.ShardView;
import dev.lattice.protocol.cluster.ShardPlan;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.List;

/**
 * Lets an upgraded replica execute the move of a shard during an upgrade from release 0.3.0. An owner of that release does
 * not abort a move that a network cut blocks, and an upgraded replica cannot abort it for that owner. See
 * journal/bugs/cut-during-move-stops-shard.md.
 */
final class MixedReleasePlans {
    /** Owners that support this feature level abort their moves, at any level of the cluster. */
    private static final int OWNER_ABORT_LEVEL = 4;

    private MixedReleasePlans() {}

    /** Returns {@code plan}, or one that first hands {@code shard} to an upgraded replica and keeps it there for the move. */
    static ShardPlan adjustPlan(ClusterView cluster, ShardView shard, ShardPlan plan) {
        ShardRecord record = shard.record();
        List<String> newReplicas = plan.targetReplicas().stream()
                .filter(nodeId -> !record.replicas().contains(nodeId))
                .toList();
        if (newReplicas.isEmpty()
                || !shard.served()
                || !record.nextReplicas().isEmpty()
                || shard.healthyReplicas().stream().allMatch(nodeId -> isUpgraded(cluster, nodeId))) {
            return plan;
        }
        // A degraded node would not take the shard, which must not block a repair.
        List<String> upgradedReplicas = shard.healthyReplicas().stream()
                .filter(nodeId -> isUpgraded(cluster, nodeId)
                        && !cluster.findDegradedSequencers().contains(nodeId))
                .toList();
        if (upgradedReplicas.isEmpty()) {
            return plan;
        }
        if (!upgradedReplicas.contains(record.owner())) {
            return new ShardPlan(
                    plan.shard(), upgradedReplicas.get(plan.shard() % upgradedReplicas.size()), record.replicas());
        }
        // An owner hands a shard only to a current replica.
        String preferredOwner = plan.targetReplicas().contains(record.owner()) ? record.owner() : newReplicas.get(0);
        return new ShardPlan(plan.shard(), preferredOwner, plan.targetReplicas());
    }

    private static boolean isUpgraded(ClusterView cluster, String nodeId) {
        return cluster.getNode(nodeId)
                .getLiveStatus()
                .filter(status -> status.release().maxFeatureLevel() >= OWNER_ABORT_LEVEL)
                .isPresent();
    }
}
