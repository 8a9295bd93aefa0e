package dev.lattice.coordination.placement;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.NodeView;
import dev.lattice.coordination.ShardView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The last result of {@link ReplicaPlanner}, which compares every replica with every node. Its input excludes the loads,
 * so it does not change in a settled cluster.
 */
final class ReplicaPlanCache {
    private final PlacementSettings settings;
    private List<Object> lastInput = List.of();
    private Map<Integer, List<String>> targets = Map.of();

    ReplicaPlanCache(PlacementSettings settings) {
        this.settings = settings;
    }

    /** Returns the target replicas of every shard. */
    Map<Integer, List<String>> getTargets(ClusterView cluster, MoveTracker.Destinations restrictions) {
        List<Object> input = List.of(listInput(cluster), restrictions);
        if (!input.equals(lastInput)) {
            targets = ReplicaPlanner.planReplicas(cluster, settings, restrictions);
            lastInput = input;
        }
        return targets;
    }

    /** Returns all that the planner reads. Of a node's status, that is only whether it is working. */
    private static List<Object> listInput(ClusterView cluster) {
        var input = new ArrayList<Object>();
        for (NodeView node : cluster.nodes().values()) {
            input.add(List.of(node.record(), node.action(), node.liveness(), node.isWorking()));
        }
        for (ShardView shard : cluster.shards()) {
            input.add(List.of(shard.record(), shard.plan().targetReplicas(), shard.served(), shard.healthyReplicas()));
        }
        return input;
    }
}
