package dev.lattice.coordination.zookeeper;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.NodeView;
import dev.lattice.coordination.ShardView;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeIntent;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.NodeStatus;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Polls the coordinators until the sequencers' statuses, which are written at different times, give a true view. */
final class ClusterObserver {
    /** During a handover, neither owner's status lists the shard for a moment. */
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(1);

    interface TableReader {
        <T> Map<String, Versioned<T>> readTable(MetadataTable<T> table);
    }

    private final TableReader reader;
    private final Map<String, Versioned<NodeIntent>> intents;
    private final Map<String, Versioned<NodeStatus>> initialStatuses;
    private final Map<String, Versioned<NodeRecord>> nodes;

    private ClusterObserver(TableReader reader) {
        this.reader = reader;
        intents = reader.readTable(MetadataTable.INTENTS);
        initialStatuses = reader.readTable(MetadataTable.STATUSES);
        nodes = reader.readTable(MetadataTable.NODES);
    }

    static ClusterView observeCluster(TableReader reader) {
        var observer = new ClusterObserver(reader);
        return observer.awaitHandovers(observer.awaitNextStatuses());
    }

    /** Waits for every node but the removed ones that hold no replica. */
    private ClusterView awaitNextStatuses() {
        List<ShardView> shards = createView(readNodes()).shards();
        var deadline = new Deadline(NodeView.SILENCE_TIMEOUT);
        while (true) {
            deadline.pauseBriefly();
            List<NodeView> views = readNodes();
            if (deadline.hasPassed()
                    || views.stream()
                            .allMatch(node -> node.isLive()
                                    || (node.action() == NodeIntent.Action.REMOVE
                                            && shards.stream().noneMatch(shard -> shard.hasMember(node.getId()))))) {
                return createView(views);
            }
        }
    }

    private ClusterView awaitHandovers(ClusterView view) {
        Set<Integer> unservedShards = new HashSet<>(view.findShards(shard -> !shard.served()));
        var deadline = new Deadline(HANDOVER_TIMEOUT);
        while (!unservedShards.isEmpty()) {
            deadline.pauseBriefly();
            readNodes().stream()
                    .flatMap(node -> node.getLiveStatus().stream())
                    .forEach(status -> status.servingShards().forEach(unservedShards::remove));
            if (deadline.hasPassed()) {
                break;
            }
        }
        return new ClusterView(
                view.nodes(),
                view.shards().stream()
                        .map(shard -> new ShardView(
                                shard.record(),
                                shard.plan(),
                                !unservedShards.contains(shard.getShard()),
                                shard.healthyReplicas(),
                                shard.expectedReplicaCount(),
                                shard.editsPerSecond()))
                        .toList());
    }

    private ClusterView createView(List<NodeView> views) {
        return ClusterView.fromRecords(
                views, reader.readTable(MetadataTable.SHARDS), reader.readTable(MetadataTable.PLANS));
    }

    private List<NodeView> readNodes() {
        Map<String, Versioned<NodeStatus>> statuses = reader.readTable(MetadataTable.STATUSES);
        return nodes.values().stream()
                .map(Versioned::value)
                .map(node -> NodeView.fromRecords(
                        node,
                        statuses.get(node.nodeId()),
                        intents.get(node.nodeId()),
                        Objects.equals(statuses.get(node.nodeId()), initialStatuses.get(node.nodeId()))
                                ? NodeView.Liveness.SILENT
                                : NodeView.Liveness.STABLE))
                .toList();
    }
}
