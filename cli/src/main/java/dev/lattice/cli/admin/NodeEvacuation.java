package dev.lattice.cli.admin;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.NodeView;
import dev.lattice.coordination.placement.MoveForecast;
import dev.lattice.coordination.placement.MoveForecast.Move;
import dev.lattice.coordination.zookeeper.AdminException;
import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeIntent;
import dev.lattice.protocol.cluster.NodeIntent.Action;
import dev.lattice.runtime.MetadataStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options and the work of {@code drain} and {@code remove-node}: moving every replica off a sequencer. */
final class NodeEvacuation {
    private static final long POLL_INTERVAL_MILLIS = 1_000;

    @Mixin
    private ClusterOptions clusterOptions;

    @Parameters(paramLabel = "NODE_ID", description = "The sequencer.")
    private String nodeId;

    @Option(
            names = "--timeout",
            defaultValue = "1h",
            paramLabel = "DURATION",
            description = "How long to wait for the moves, which continue if this command ends.")
    private Duration timeout;

    @Option(names = "--dry-run", description = "Prints the plan, and changes nothing.")
    private boolean dryRun;

    /** Returns how many replicas {@code intent} moves between each pair of sequencers. */
    static String formatPlan(ClusterView cluster, NodeIntent intent) {
        List<Move> moves = MoveForecast.predictMoves(cluster, intent);
        var plan = new StringBuilder("Plan: move " + moves.size() + " replicas");
        moves.stream()
                .collect(Collectors.groupingBy(
                        move -> move.source() + " to " + move.destination(), TreeMap::new, Collectors.counting()))
                .forEach((pair, count) -> plan.append("\n  " + count + " from " + pair));
        return plan.toString();
    }

    /** Throws unless the other nodes can hold every replica of {@code nodeId}. */
    static void requireEnoughNodes(ClusterView cluster, String nodeId) {
        cluster.getNode(nodeId);
        List<String> remainingNodes = cluster.nodes().values().stream()
                .filter(node -> node.acceptsShards() && !node.getId().equals(nodeId))
                .map(NodeView::getId)
                .toList();
        List<Integer> blockedShards =
                cluster.findShards(shard -> shard.record().replicas().contains(nodeId)
                        && shard.record().replicas().containsAll(remainingNodes));
        if (!blockedShards.isEmpty()) {
            throw new AdminException(
                    "No other running sequencer can take %d replicas of %s. Start another sequencer first."
                            .formatted(blockedShards.size(), nodeId));
        }
    }

    void evacuateNode(Action action) throws IOException, InterruptedException {
        try (var admin = new ClusterAdmin(clusterOptions.loadEnsemble())) {
            ClusterView cluster = admin.observeCluster();
            requireEnoughNodes(cluster, nodeId);
            var intent = new NodeIntent(nodeId, action);
            System.out.println(formatPlan(cluster, intent));
            if (dryRun) {
                return;
            }
            admin.putRecord(MetadataTable.INTENTS, nodeId, intent);
            waitUntilEmpty(admin);
        }
        System.out.println(nodeId + " holds no replicas, and can be stopped.");
    }

    private void waitUntilEmpty(ClusterAdmin admin) throws InterruptedException {
        long startNanos = System.nanoTime();
        long printedCount = 0;
        while (true) {
            long replicaCount = admin.readTable(MetadataTable.SHARDS).values().stream()
                    .map(MetadataStore.Versioned::value)
                    .filter(shard -> shard.replicas().contains(nodeId)
                            || shard.nextReplicas().contains(nodeId))
                    .count();
            if (replicaCount == 0) {
                return;
            }
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new AdminException("%s still holds %d replicas. The moves continue; see 'lattice admin status'."
                        .formatted(nodeId, replicaCount));
            }
            if (replicaCount != printedCount) {
                System.out.println(nodeId + " holds " + replicaCount + " replicas");
                printedCount = replicaCount;
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }
}
