package dev.lattice.coordination.placement;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.NodeView;
import dev.lattice.coordination.ShardView;
import dev.lattice.protocol.cluster.NodeIntent;
import dev.lattice.protocol.cluster.ShardPlan;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Predicts the replica moves that follow an operator's instruction, by running the planner until it has none left. */
public final class MoveForecast {
    /** A shard moves one replica per round, so a few rounds suffice. */
    private static final int MAX_ROUNDS = 12;

    private static final PlacementSettings UNLIMITED = new PlacementSettings(
            PlacementSettings.DEFAULTS.replaceAfter(),
            PlacementSettings.DEFAULTS.recoveryPeriod(),
            Integer.MAX_VALUE,
            Integer.MAX_VALUE,
            Integer.MAX_VALUE);

    /** One replica that is copied to {@code destination} and then removed from {@code source}. */
    public record Move(int shard, String source, String destination) {}

    private MoveForecast() {}

    /** Placement may choose other destinations of equal rank, because it limits the moves in progress. */
    public static List<Move> predictMoves(ClusterView cluster, NodeIntent intent) {
        NodeView node = cluster.getNode(intent.nodeId());
        var nodes = new TreeMap<>(cluster.nodes());
        nodes.put(node.getId(), new NodeView(node.record(), node.status(), intent.action(), node.liveness()));
        var view = new ClusterView(nodes, cluster.shards());
        var moves = new ArrayList<Move>();
        for (int round = 0; round < MAX_ROUNDS; round++) {
            Map<Integer, List<String>> targets =
                    ReplicaPlanner.planReplicas(view, UNLIMITED, MoveTracker.Destinations.UNRESTRICTED);
            var shards = new ArrayList<ShardView>();
            for (ShardView shard : view.shards()) {
                shards.add(applyTarget(shard, Objects.requireNonNull(targets.get(shard.getShard())), moves));
            }
            view = new ClusterView(nodes, shards);
        }
        return moves;
    }

    private static ShardView applyTarget(ShardView shard, List<String> target, List<Move> moves) {
        ShardRecord record = shard.record();
        var sources = new ArrayList<>(record.replicas());
        sources.removeAll(target);
        var healthyReplicas = new ArrayList<>(shard.healthyReplicas());
        healthyReplicas.removeAll(sources);
        for (String destination : target) {
            if (!record.replicas().contains(destination)) {
                healthyReplicas.add(destination);
                sources.forEach(source -> moves.add(new Move(record.shard(), source, destination)));
            }
        }
        return new ShardView(
                new ShardRecord(record.shard(), record.epoch(), record.owner(), target, List.of(), 0),
                new ShardPlan(record.shard(), record.owner(), target),
                shard.served(),
                healthyReplicas,
                shard.expectedReplicaCount(),
                shard.editsPerSecond());
    }
}
