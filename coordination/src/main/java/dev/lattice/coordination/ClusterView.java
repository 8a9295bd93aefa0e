package dev.lattice.coordination;

import dev.lattice.protocol.cluster.NodeIntent;
import dev.lattice.protocol.cluster.NodeStatus;
import dev.lattice.protocol.cluster.ReplicationStatus;
import dev.lattice.protocol.cluster.ShardPlan;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The sequencers and shards at one moment. It may be seconds out of date, so nothing that safety needs rests on it.
 *
 * @param nodes by ID
 * @param shards in ascending order
 */
public record ClusterView(SortedMap<String, NodeView> nodes, List<ShardView> shards) {
    public static final int REPLICATION_FACTOR = 3;

    /** Joins the tables. A shard is left out until its record, its plan and all of its nodes are known. */
    public static ClusterView fromRecords(
            List<NodeView> nodeViews,
            Map<String, Versioned<ShardRecord>> records,
            Map<String, Versioned<ShardPlan>> plans) {
        var nodes = new TreeMap<String, NodeView>();
        var servedShards = new HashSet<Integer>();
        var loads = new HashMap<Integer, Integer>();
        var unverifiedShardsByNode = new HashMap<String, Set<Integer>>();
        var laggingShardsByNode = new HashMap<String, Set<Integer>>();
        for (NodeView node : nodeViews) {
            nodes.put(node.getId(), node);
            node.getLiveStatus().ifPresent(status -> {
                servedShards.addAll(status.servingShards());
                status.shardEditsPerSecond().forEach((shard, load) -> loads.merge(shard, load, Math::max));
                Objects.requireNonNullElse(status.replication(), ReplicationStatus.EMPTY)
                        .laggingShardsByFollower()
                        .forEach((followerId, laggingShards) -> laggingShardsByNode
                                .computeIfAbsent(followerId, key -> new HashSet<>())
                                .addAll(laggingShards));
                if (node.isWorking()) {
                    unverifiedShardsByNode.put(node.getId(), new HashSet<>(status.unverifiedShards()));
                }
            });
        }
        var shards = new ArrayList<ShardView>();
        records.forEach((key, versionedRecord) -> {
            ShardRecord record = versionedRecord.value();
            Versioned<ShardPlan> plan = plans.get(key);
            if (plan == null
                    || !nodes.keySet().containsAll(record.replicas())
                    || !nodes.keySet().containsAll(plan.value().targetReplicas())) {
                return;
            }
            List<String> healthyReplicas = record.replicas().stream()
                    .filter(nodeId -> {
                        Set<Integer> unverifiedShards = unverifiedShardsByNode.get(nodeId);
                        return unverifiedShards != null
                                && !unverifiedShards.contains(record.shard())
                                && !laggingShardsByNode
                                        .getOrDefault(nodeId, Set.of())
                                        .contains(record.shard());
                    })
                    .toList();

            shards.add(new ShardView(
                    record,
                    plan.value(),
                    servedShards.contains(record.shard()),
                    healthyReplicas,
                    Math.min(REPLICATION_FACTOR, nodes.size()),
                    loads.getOrDefault(record.shard(), 0)));
        });
        shards.sort(Comparator.comparingInt(ShardView::getShard));
        return new ClusterView(nodes, shards);
    }

    /** Returns the node, or throws {@link IllegalArgumentException} with the IDs that exist. */
    public NodeView getNode(String nodeId) {
        NodeView node = nodes.get(nodeId);
        if (node == null) {
            throw new IllegalArgumentException("No sequencer has nodeId=" + nodeId + "; there are " + nodes.keySet());
        }
        return node;
    }

    public List<Integer> findShards(Predicate<ShardView> condition) {
        return shards.stream().filter(condition).map(ShardView::getShard).toList();
    }

    /** Returns whether {@code shard} has no owner with a quorum, or too many stalled, full or failing disks to save an edit. */
    public boolean isUnserved(ShardView shard) {
        List<NodeView> replicas =
                shard.record().replicas().stream().map(this::getNode).toList();
        long badDiskCount = replicas.stream()
                .flatMap(node -> node.getLiveStatus().stream())
                .filter(status -> !status.diskHealthy())
                .count();
        long liveCount = replicas.stream().filter(NodeView::isLive).count();
        return !shard.served() || (badDiskCount > 0 && liveCount - badDiskCount <= replicas.size() / 2);
    }

    /** Returns the nodes that are not live, except those that were drained or removed and hold no replica. */
    public List<String> findMissingNodes() {
        return nodes.values().stream()
                .filter(node -> !node.isLive())
                .filter(node -> node.action() == NodeIntent.Action.ACTIVE
                        || shards.stream().anyMatch(shard -> shard.hasMember(node.getId())))
                .map(NodeView::getId)
                .toList();
    }

    /** Returns the live sequencers that are so much slower than their peers that these take their shards. */
    public List<String> findDegradedSequencers() {
        return collectReportedNodes(NodeStatus::degradedSequencers);
    }

    /** Returns the gateways that are so much slower than their peers that they send their clients away. */
    public List<String> findDegradedGateways() {
        return collectReportedNodes(NodeStatus::degradedGateways);
    }

    /** Returns the gateways that have lately lost their links to the sequencers without announcing a stop. */
    public List<String> findVanishedGateways() {
        var gatewayIds = new ArrayList<>(collectReportedNodes(NodeStatus::vanishedGateways));
        gatewayIds.removeAll(collectReportedNodes(
                status -> List.copyOf(status.gatewayReleases().keySet())));
        return gatewayIds;
    }

    private List<String> collectReportedNodes(Function<NodeStatus, List<String>> getNodeIds) {
        return nodes.values().stream()
                .flatMap(node -> node.getLiveStatus().stream())
                .flatMap(status -> getNodeIds.apply(status).stream())
                .distinct()
                .sorted()
                .toList();
    }
}
