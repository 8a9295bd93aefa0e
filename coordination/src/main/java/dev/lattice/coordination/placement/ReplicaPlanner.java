package dev.lattice.coordination.placement;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.NodeView;
import dev.lattice.coordination.ShardView;
import dev.lattice.protocol.cluster.NodeIntent.Action;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One round of decisions about replica sets. A move changes one replica of a shard, and never leaves it with fewer.
 * Repairs get the limited moves first, then drains, zone diversity, home cells, and last the balance of replica counts.
 */
final class ReplicaPlanner {
    /** Counts that differ by at most this many, or by this fraction of the larger one, are balanced. */
    private static final int COUNT_TOLERANCE = 2;

    private static final double RELATIVE_COUNT_TOLERANCE = 0.05;

    private final ClusterView cluster;
    private final PlacementSettings settings;
    private final MoveTracker.Destinations restrictions;
    private final ReplicaSelector selector;
    private final List<String> destinations;
    private final Map<Integer, List<String>> targets = new HashMap<>();
    private final Map<String, Integer> incomingMoveCounts = new HashMap<>();
    /** The served shards with no move in progress. Only a serving owner can execute a move. */
    private final Set<ShardView> movableShards = new LinkedHashSet<>();

    private int moveCount;

    private ReplicaPlanner(ClusterView cluster, PlacementSettings settings, MoveTracker.Destinations restrictions) {
        this.cluster = cluster;
        this.settings = settings;
        this.restrictions = restrictions;
        List<String> homeCells = HomeCells.assignShards(
                cluster.nodes().values().stream()
                        .filter(node -> !isLostWithoutCell(cluster, node))
                        .map(NodeView::record)
                        .toList(),
                node -> getEffectiveAction(cluster, cluster.getNode(node.nodeId())),
                cluster.shards().size());
        selector = new ReplicaSelector(
                cluster.nodes().values().stream().map(NodeView::record).toList(), homeCells::get);
        destinations = cluster.nodes().values().stream()
                .filter(NodeView::acceptsShards)
                .map(NodeView::getId)
                .toList();
    }

    /** Returns the target replicas of every shard. */
    static Map<Integer, List<String>> planReplicas(
            ClusterView cluster, PlacementSettings settings, MoveTracker.Destinations restrictions) {
        var planner = new ReplicaPlanner(cluster, settings, restrictions);
        cluster.shards().forEach(planner::reviewExistingPlan);
        planner.visitMovableShards(shard -> planner.replaceReplica(shard, ReplicaPlanner::isLost));
        planner.visitMovableShards(planner::addMissingReplica);
        planner.visitMovableShards(shard -> planner.replaceReplica(shard, node -> node.action() != Action.ACTIVE));
        planner.visitMovableShards(planner::improveLayout);
        return planner.targets;
    }

    /** Such a node will never be restarted with a cell, and must not hold up a conversion. */
    private static boolean isLostWithoutCell(ClusterView cluster, NodeView node) {
        return node.record().cell().isEmpty()
                && !node.isLive()
                && cluster.shards().stream().noneMatch(shard -> shard.hasMember(node.getId()));
    }

    /** A lost node counts as drained if its cell is being emptied. The cell would otherwise remain its shards' home. */
    private static Action getEffectiveAction(ClusterView cluster, NodeView node) {
        boolean countsAsDrained = node.action() == Action.ACTIVE
                && node.liveness() == NodeView.Liveness.GONE
                && cluster.nodes().values().stream()
                        .anyMatch(peer -> peer.action() != Action.ACTIVE
                                && peer.record().cell().equals(node.record().cell()));
        return countsAsDrained ? Action.DRAIN : node.action();
    }

    private static boolean isLost(NodeView node) {
        return node.liveness() == NodeView.Liveness.GONE || (node.action() != Action.ACTIVE && !node.isLive());
    }

    /** Keeps a move in progress, unless its destination has become unsuitable. */
    private void reviewExistingPlan(ShardView shard) {
        List<String> newReplicas = shard.listNewReplicas();
        boolean cancelled = newReplicas.stream()
                .map(cluster::getNode)
                .anyMatch(node -> !node.isWorking()
                        || node.action() != Action.ACTIVE
                        || restrictions.stalled().contains(node.getId()));
        // A plan that is more than one move away was made for another record, such as before a forced recovery.
        boolean outdated = newReplicas.size() > 1
                || shard.plan().targetReplicas().size()
                        < shard.record().replicas().size();
        List<String> target =
                cancelled || outdated ? shard.record().replicas() : shard.plan().targetReplicas();
        targets.put(shard.getShard(), target);
        target.forEach(nodeId -> selector.adjustReplicaCount(nodeId, 1));
        if (shard.served() && !shard.isMoving()) {
            movableShards.add(shard);
        } else if (shard.served() && !cancelled && !outdated) {
            newReplicas.forEach(this::countMove);
        }
    }

    private void visitMovableShards(Consumer<ShardView> visitor) {
        for (ShardView shard : List.copyOf(movableShards)) {
            if (moveCount < settings.maxMoves()) {
                visitor.accept(shard);
            }
        }
    }

    private void replaceReplica(ShardView shard, Predicate<NodeView> mustLeave) {
        shard.record().replicas().stream()
                .filter(nodeId -> mustLeave.test(cluster.getNode(nodeId)))
                .findFirst()
                .ifPresent(source -> selectDestination(shard, getOtherReplicas(shard, source))
                        .filter(destination -> !shouldAwaitBetterZone(shard, source, destination))
                        .ifPresent(destination -> startMove(shard, source, destination)));
    }

    /** A live replica stays if its move would lose a zone only because a node in a better one is unavailable for now. */
    private boolean shouldAwaitBetterZone(ShardView shard, String source, String destination) {
        List<String> retained = getOtherReplicas(shard, source);
        int peerCount = selector.countZonePeers(destination, retained);
        return cluster.getNode(source).isLive()
                && peerCount > selector.countZonePeers(source, retained)
                && cluster.nodes().values().stream()
                        .filter(node -> node.action() == Action.ACTIVE && !isLost(node))
                        .filter(node -> !shard.hasMember(node.getId()))
                        .anyMatch(node -> selector.countZonePeers(node.getId(), retained) < peerCount);
    }

    private void addMissingReplica(ShardView shard) {
        if (shard.record().replicas().size() < ClusterView.REPLICATION_FACTOR) {
            selectDestination(shard, shard.record().replicas())
                    .ifPresent(destination -> startMove(shard, null, destination));
        }
    }

    /** Moves a replica of a fully healthy shard if that gains a zone, else reaches its home cell, else evens out the counts. */
    private void improveLayout(ShardView shard) {
        if (shard.isUnderReplicated()) {
            return;
        }
        // Among equally full nodes the owner is tried last, because moving its replica also costs a handover.
        List<String> sources = shard.record().replicas().stream()
                .sorted(Comparator.<String>comparingInt(nodeId -> -selector.getReplicaCount(nodeId))
                        .thenComparing(nodeId -> nodeId.equals(shard.record().owner())))
                .toList();
        for (String source : sources) {
            List<String> retained = getOtherReplicas(shard, source);
            Optional<String> destination = selectDestination(shard, retained)
                    .filter(candidate -> !restrictions.avoided().contains(candidate))
                    .filter(candidate -> isImprovement(shard.getShard(), source, candidate, retained));
            if (destination.isPresent()) {
                startMove(shard, source, destination.get());
                return;
            }
        }
    }

    private boolean isImprovement(int shard, String source, String destination, List<String> retained) {
        int zoneGain = selector.countZonePeers(source, retained) - selector.countZonePeers(destination, retained);
        int sourceCount = selector.getReplicaCount(source);
        double tolerance = Math.max(COUNT_TOLERANCE, sourceCount * RELATIVE_COUNT_TOLERANCE);
        int gain = zoneGain != 0
                ? zoneGain
                : Boolean.compare(selector.isInHomeCell(shard, destination), selector.isInHomeCell(shard, source));
        return gain > 0 || (gain == 0 && sourceCount - selector.getReplicaCount(destination) > tolerance);
    }

    /** Returns the best node, or nothing while it is at its limit: a worse choice would have to be moved again. */
    private Optional<String> selectDestination(ShardView shard, List<String> retained) {
        List<String> candidates =
                destinations.stream().filter(nodeId -> !shard.hasMember(nodeId)).toList();
        List<String> preferredCandidates = candidates.stream()
                .filter(nodeId -> !restrictions.avoided().contains(nodeId))
                .toList();
        return selector.selectNode(
                        shard.getShard(), retained, preferredCandidates.isEmpty() ? candidates : preferredCandidates)
                .filter(nodeId -> incomingMoveCounts.getOrDefault(nodeId, 0) < settings.maxMovesPerNode());
    }

    private void startMove(ShardView shard, @Nullable String source, String destination) {
        var target = new ArrayList<>(getOtherReplicas(shard, source));
        target.add(destination);
        targets.put(shard.getShard(), List.copyOf(target));
        movableShards.remove(shard);
        if (source != null) {
            selector.adjustReplicaCount(source, -1);
        }
        selector.adjustReplicaCount(destination, 1);
        countMove(destination);
    }

    private void countMove(String destination) {
        moveCount++;
        incomingMoveCounts.merge(destination, 1, Integer::sum);
    }

    private static List<String> getOtherReplicas(ShardView shard, @Nullable String excludedNodeId) {
        return shard.record().replicas().stream()
                .filter(nodeId -> !nodeId.equals(excludedNodeId))
                .toList();
    }
}
