package dev.lattice.coordination.placement;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.NodeView;
import dev.lattice.coordination.NodeView.Liveness;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeIntent;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.NodeStatus;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Judges each sequencer's liveness by when its status changes, on the observer's monotonic clock. */
final class NodeTracker {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeTracker.class);
    private static final long SILENCE_TIMEOUT_NANOS = NodeView.SILENCE_TIMEOUT.toNanos();
    private static final long SLOW_START_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final class Node {
        @Nullable
        NodeRecord record;

        @Nullable
        Versioned<NodeStatus> status;

        @Nullable
        Versioned<NodeIntent> intent;

        long lastReportNanos;

        /** When the node was last healthy, or last silent together with its whole zone. */
        long absenceStartNanos;

        long recoveryEndNanos;
        long slowStartEndNanos;
    }

    private final EventLoop loop;
    private final PlacementSettings settings;
    private final Map<String, Node> nodes = new TreeMap<>();
    private Set<String> absentZones = Set.of();

    NodeTracker(EventLoop loop, PlacementSettings settings) {
        this.loop = loop;
        this.settings = settings;
    }

    void watchNodes(MetadataStore store) {
        store.watchTable(MetadataTable.NODES, (nodeId, record) -> handleRecord(getNode(nodeId), record.value()));
        store.watchTable(MetadataTable.STATUSES, (nodeId, status) -> handleStatus(getNode(nodeId), status));
        store.watchTable(MetadataTable.INTENTS, (nodeId, intent) -> getNode(nodeId).intent = intent);
    }

    /**
     * Returns the registered nodes.
     *
     * @param contactStartNanos since when the coordinators have been reachable; earlier silence may be theirs
     */
    List<NodeView> getViews(long contactStartNanos) {
        if (loop.getNanoTime() - contactStartNanos >= SILENCE_TIMEOUT_NANOS) {
            updateAbsentZones();
        }
        var views = new ArrayList<NodeView>();
        for (Node node : nodes.values()) {
            if (node.record != null) {
                views.add(NodeView.fromRecords(
                        node.record, node.status, node.intent, getLiveness(node, contactStartNanos)));
            }
        }
        return views;
    }

    /** Returns whether the node has been taking shards for under 30 s, so that its code may not be compiled yet. */
    boolean isInSlowStart(String nodeId) {
        return loop.getNanoTime() < getNode(nodeId).slowStartEndNanos;
    }

    /**
     * Keeps the nodes of a silent zone from being replaced, if the other zones are too few to separate the replicas. The
     * outage will probably end, and the copies would load the remaining zones when they carry the most.
     */
    private void updateAbsentZones() {
        var nodesByZone = new TreeMap<String, List<Node>>();
        for (Node node : nodes.values()) {
            if (node.record != null
                    && (node.intent == null || node.intent.value().action() == NodeIntent.Action.ACTIVE)) {
                nodesByZone
                        .computeIfAbsent(node.record.zone(), zone -> new ArrayList<>())
                        .add(node);
            }
        }
        int zoneCount = nodesByZone.size();
        nodesByZone.values().removeIf(zoneNodes -> !zoneNodes.stream().allMatch(this::isSilent));
        boolean hasEnoughZones = zoneCount - nodesByZone.size() >= ClusterView.REPLICATION_FACTOR;
        // The silence of a zone's only sequencer is that of one machine.
        nodesByZone.values().removeIf(zoneNodes -> hasEnoughZones || zoneNodes.size() == 1);
        nodesByZone.forEach((zone, zoneNodes) -> {
            zoneNodes.forEach(node -> node.absenceStartNanos = loop.getNanoTime());
            if (!absentZones.contains(zone)) {
                LOGGER.warn(
                        "Every sequencer of zone={} is silent; their replicas are rebuilt only if they are drained",
                        zone);
            }
        });
        absentZones = nodesByZone.keySet();
    }

    private boolean isSilent(Node node) {
        return node.status == null || loop.getNanoTime() - node.lastReportNanos > SILENCE_TIMEOUT_NANOS;
    }

    private Liveness getLiveness(Node node, long contactStartNanos) {
        long nowNanos = loop.getNanoTime();
        if (nowNanos - Math.max(node.absenceStartNanos, contactStartNanos)
                > settings.replaceAfter().toNanos()) {
            return Liveness.GONE;
        }
        if (isSilent(node)) {
            return Liveness.SILENT;
        }
        return nowNanos < node.recoveryEndNanos ? Liveness.RECOVERING : Liveness.STABLE;
    }

    private void handleRecord(Node node, NodeRecord record) {
        // A record changes only when its node starts or stops.
        if (node.record != null) {
            startRecovery(node);
        }
        node.record = record;
    }

    private void handleStatus(Node node, Versioned<NodeStatus> status) {
        long nowNanos = loop.getNanoTime();
        boolean wasSilent = node.status != null && nowNanos - node.lastReportNanos > SILENCE_TIMEOUT_NANOS;
        if (wasSilent || !status.value().diskHealthy()) {
            startRecovery(node);
        }
        if (status.value().diskHealthy()) {
            node.absenceStartNanos = nowNanos;
        }
        node.lastReportNanos = nowNanos;
        node.status = status;
        status.value().degradedSequencers().forEach(nodeId -> startRecovery(getNode(nodeId)));
    }

    private void startRecovery(Node node) {
        node.recoveryEndNanos = loop.getNanoTime() + settings.recoveryPeriod().toNanos();
        node.slowStartEndNanos = node.recoveryEndNanos + SLOW_START_NANOS;
    }

    private Node getNode(String nodeId) {
        return nodes.computeIfAbsent(nodeId, unused -> {
            var node = new Node();
            node.absenceStartNanos = loop.getNanoTime();
            return node;
        });
    }
}
