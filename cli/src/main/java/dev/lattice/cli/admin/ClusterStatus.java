package dev.lattice.cli.admin;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.NodeView;
import dev.lattice.coordination.ShardView;
import dev.lattice.coordination.zookeeper.MemberAddress;
import dev.lattice.coordination.zookeeper.MemberReport;
import dev.lattice.protocol.cluster.ArchiveStatus;
import dev.lattice.protocol.cluster.NodeIntent.Action;
import dev.lattice.protocol.cluster.NodeStatus;
import dev.lattice.protocol.cluster.ReplicationStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code admin status}; the component names are its JSON fields.
 *
 * @param problems one sentence for each reason why the cluster is not healthy
 * @param gatewayClockSkewsMillis how far ahead the clock of each gateway is that is off by a second or more
 * @param featureLevel 0 if the coordinators could not be read
 */
record ClusterStatus(
        boolean healthy,
        List<String> problems,
        int featureLevel,
        List<ClusterReleases.Node> releases,
        List<Coordinator> coordinators,
        List<Sequencer> sequencers,
        List<String> degradedGateways,
        List<String> vanishedGateways,
        Map<String, Long> gatewayClockSkewsMillis,
        int shardCount,
        List<Integer> unservedShards,
        List<Integer> underReplicatedShards,
        List<Integer> movingShards,
        List<HotDocument> hotDocuments,
        List<Archive> archives) {
    private static final int MAX_HOT_DOCUMENTS = 10;
    private static final int MAX_LISTED_SHARDS = 12;

    private static final long ARCHIVER_TIMEOUT_MILLIS = Duration.ofSeconds(10).toMillis();
    private static final long ARCHIVE_LISTING_MILLIS = Duration.ofDays(7).toMillis();

    record Archive(String destination, double lagSeconds, String problem) {}

    record Coordinator(String address, String state) {}

    record Sequencer(
            String id,
            String address,
            String zone,
            String cell,
            String state,
            int servedShards,
            int replicas,
            int editsPerSecond,
            long scrubAgeSeconds) {}

    record HotDocument(String id, String owner, int editsPerSecond) {}

    /**
     * Summarizes the cluster.
     *
     * @param otherProblem a problem that {@code cluster} does not show, such as why it could not be read
     */
    static ClusterStatus summarize(
            List<MemberAddress> members,
            Map<MemberAddress, MemberReport> reports,
            ClusterView cluster,
            int featureLevel,
            @Nullable String otherProblem) {
        var problems = new ArrayList<String>();
        if (otherProblem != null) {
            problems.add(otherProblem);
        }
        var coordinators = new ArrayList<Coordinator>();
        for (MemberAddress member : members) {
            MemberReport report = reports.get(member);
            String state =
                    report == null ? "unreachable" : report.state().name().toLowerCase(Locale.ROOT);
            coordinators.add(new Coordinator(member.toString(), state));
            if (report == null || !report.state().isServing()) {
                problems.add("Coordinator " + member + " is " + state + (report == null ? "" : ": " + report.detail()));
            }
            if (report != null && report.release().maxFeatureLevel() < featureLevel) {
                problems.add("Coordinator %s runs release %s, which does not support featureLevel=%d; upgrade it"
                        .formatted(member, report.release().version(), featureLevel));
            }
            if (report != null && report.diskFailing()) {
                problems.add("Coordinator " + member + " has a stalled or failing disk; restart no other coordinator");
            }
        }
        cluster.findMissingNodes().forEach(nodeId -> problems.add("Sequencer " + nodeId + " is missing"));
        cluster.nodes().values().stream()
                .filter(node -> node.getLiveStatus()
                        .filter(status -> !status.diskHealthy())
                        .isPresent())
                .forEach(node -> problems.add("Sequencer " + node.getId() + " has a stalled, full or failing disk"));
        cluster.findDegradedSequencers()
                .forEach(nodeId -> problems.add("Sequencer " + nodeId
                        + " is degraded: it was much slower than its peers, and is given no shards"));
        cluster.findDegradedGateways()
                .forEach(gatewayId -> problems.add("Gateway " + gatewayId
                        + " is degraded: it was much slower than its peers, and sends clients away"));
        cluster.findVanishedGateways()
                .forEach(gatewayId ->
                        problems.add("Gateway " + gatewayId + " has vanished: it crashed, is paused or is cut off"));
        describeShards(cluster, cluster::isUnserved, "unserved").ifPresent(problems::add);
        describeShards(cluster, ShardView::isUnderReplicated, "under-replicated")
                .ifPresent(problems::add);
        describeSharedZones(cluster).ifPresent(problems::add);
        return new ClusterStatus(
                problems.isEmpty(),
                problems,
                featureLevel,
                ClusterReleases.collectReleases(members, reports, cluster).nodes(),
                coordinators,
                cluster.nodes().values().stream()
                        .filter(node ->
                                node.action() != Action.REMOVE || node.isLive() || countReplicas(cluster, node) > 0)
                        .map(node -> describeSequencer(cluster, node))
                        .toList(),
                cluster.findDegradedGateways(),
                cluster.findVanishedGateways(),
                findClockSkews(cluster),
                cluster.shards().size(),
                cluster.findShards(cluster::isUnserved),
                cluster.findShards(ShardView::isUnderReplicated),
                cluster.findShards(ShardView::isMoving),
                findHotDocuments(cluster),
                List.of());
    }

    /** Adds the archives that have reported within the last week. Their lag does not affect the cluster's health. */
    ClusterStatus withArchives(List<ArchiveStatus> reports, long nowMillis) {
        return new ClusterStatus(
                healthy,
                problems,
                featureLevel,
                releases,
                coordinators,
                sequencers,
                degradedGateways,
                vanishedGateways,
                gatewayClockSkewsMillis,
                shardCount,
                unservedShards,
                underReplicatedShards,
                movingShards,
                hotDocuments,
                reports.stream()
                        .filter(report -> nowMillis - report.reportedAtMillis() < ARCHIVE_LISTING_MILLIS)
                        .map(report -> new Archive(
                                report.destination(),
                                Math.max(0, nowMillis - report.completeMillis()) / 1000.0,
                                nowMillis - report.reportedAtMillis() > ARCHIVER_TIMEOUT_MILLIS
                                        ? "No archiver has reported since "
                                                + Instant.ofEpochMilli(report.reportedAtMillis())
                                        : report.problem()))
                        .toList());
    }

    static String formatShards(List<Integer> shards) {
        return shards.stream().limit(MAX_LISTED_SHARDS).map(Object::toString).collect(Collectors.joining(", "))
                + (shards.size() > MAX_LISTED_SHARDS ? ", ..." : "");
    }

    private static Optional<String> describeShards(
            ClusterView cluster, Predicate<ShardView> condition, String adjective) {
        List<Integer> shards = cluster.findShards(condition);
        var unavailableNodes = new TreeSet<String>();
        cluster.shards().stream()
                .filter(condition)
                .forEach(shard -> shard.record().replicas().stream()
                        .filter(nodeId -> !shard.healthyReplicas().contains(nodeId))
                        .forEach(unavailableNodes::add));
        // A failover during a move also needs the next replicas.
        cluster.shards().stream()
                .filter(shard -> !shard.served() && condition.test(shard))
                .forEach(shard -> shard.record().nextReplicas().stream()
                        .filter(nodeId -> !isVerifiedReplica(cluster.nodes().get(nodeId), shard))
                        .forEach(unavailableNodes::add));
        String cause = unavailableNodes.isEmpty()
                ? ""
                : "; replicas on " + String.join(", ", unavailableNodes) + " are unavailable or unverified";
        return shards.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "%d shards are %s (%s)%s".formatted(shards.size(), adjective, formatShards(shards), cause));
    }

    /** Describes the shards with several replicas in one zone, although an active sequencer's zone holds none of theirs. */
    private static Optional<String> describeSharedZones(ClusterView cluster) {
        Set<String> activeZones = cluster.nodes().values().stream()
                .filter(node -> node.action() == Action.ACTIVE)
                .map(node -> node.record().zone())
                .collect(Collectors.toSet());
        List<Integer> shards = cluster.findShards(shard -> {
            Set<String> zones = shard.record().replicas().stream()
                    .map(nodeId -> cluster.getNode(nodeId).record().zone())
                    .collect(Collectors.toSet());
            return zones.size() < shard.record().replicas().size() && !zones.containsAll(activeZones);
        });
        return shards.isEmpty()
                ? Optional.empty()
                : Optional.of("%d shards have several replicas in one zone (%s), and stop if that zone is lost"
                        .formatted(shards.size(), formatShards(shards)));
    }

    private static boolean isVerifiedReplica(@Nullable NodeView node, ShardView shard) {
        return node != null
                && node.isWorking()
                && node.getLiveStatus()
                        .filter(status -> !status.unverifiedShards().contains(shard.getShard()))
                        .isPresent();
    }

    private static Sequencer describeSequencer(ClusterView cluster, NodeView node) {
        Optional<NodeStatus> status = node.getLiveStatus();
        int replicaCount = countReplicas(cluster, node);
        return new Sequencer(
                node.getId(),
                node.record().address(),
                node.record().zone(),
                node.record().cell(),
                describeState(cluster, node, replicaCount),
                status.map(current -> current.servingShards().size()).orElse(0),
                replicaCount,
                status.stream()
                        .flatMap(current -> current.shardEditsPerSecond().values().stream())
                        .mapToInt(Integer::intValue)
                        .sum(),
                status.map(NodeStatus::replication)
                        .map(ReplicationStatus::scrubAgeSeconds)
                        .orElse(0L));
    }

    private static String describeState(ClusterView cluster, NodeView node, int replicaCount) {
        if (node.action() != Action.ACTIVE && replicaCount == 0) {
            return node.action() == Action.DRAIN ? "drained" : "removed";
        }
        Optional<NodeStatus> status = node.getLiveStatus();
        if (status.isEmpty()) {
            return "missing";
        }
        if (!status.get().diskHealthy()) {
            return "disk-failure";
        }
        if (status.get().stopping()) {
            return "stopping";
        }
        if (node.action() != Action.ACTIVE) {
            return "draining";
        }
        return cluster.findDegradedSequencers().contains(node.getId()) ? "degraded" : "up";
    }

    private static int countReplicas(ClusterView cluster, NodeView node) {
        return cluster.findShards(shard -> shard.hasMember(node.getId())).size();
    }

    private static Map<String, Long> findClockSkews(ClusterView cluster) {
        var skewsMillis = new TreeMap<String, Long>();
        cluster.nodes().values().stream()
                .flatMap(node -> node.getLiveStatus().stream())
                .forEach(status -> skewsMillis.putAll(status.gatewayClockSkewsMillis()));
        return skewsMillis;
    }

    private static List<HotDocument> findHotDocuments(ClusterView cluster) {
        return cluster.nodes().values().stream()
                .flatMap(node -> node.getLiveStatus().stream())
                .flatMap(status -> status.documentEditsPerSecond().entrySet().stream()
                        .map(entry -> new HotDocument(entry.getKey(), status.nodeId(), entry.getValue())))
                .sorted(Comparator.comparingInt(HotDocument::editsPerSecond).reversed())
                .limit(MAX_HOT_DOCUMENTS)
                .toList();
    }
}
