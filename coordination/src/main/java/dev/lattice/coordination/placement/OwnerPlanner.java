package dev.lattice.coordination.placement;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.NodeView.Liveness;
import dev.lattice.coordination.ShardView;
import dev.lattice.protocol.cluster.NodeIntent.Action;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One round of decisions about preferred owners. Hot shards move only to even out load, and the others only to even out
 * counts, so the two goals never undo each other's moves (journal/placement.md).
 */
final class OwnerPlanner {
    /** A node with less load than this has nothing to gain from a move. */
    private static final double BUSY_NODE_EDITS_PER_SECOND = 500;
    /**
     * A move must leave the destination under this fraction of the source's present load. Rebalancing starts at the first
     * ratio and continues to the second, so that it does not stop where noise would start it again.
     */
    private static final double STARTING_LOAD_RATIO = 0.75;

    private static final double CONTINUING_LOAD_RATIO = 0.9;

    /**
     * While a node is expected back, only an imbalance of loads or counts below this ratio is corrected. Its return would
     * undo finer moves, and a rolling restart would keep shards moving throughout.
     */
    private static final double AWAITING_NODE_RATIO = 0.6;

    /** A larger shard, as the first load of a restarted node, stalls for seconds (journal/peak-on-real-machines.md). */
    private static final double SLOW_START_EDITS_PER_SECOND = 500;

    /**
     * A handover delays its shard's edits. Those for counts therefore end, within a round, before they affect this share of
     * all edits, which keeps them out of the p99 of that second. One handover is always possible.
     */
    private static final double MAX_MOVED_LOAD_SHARE = 0.01;

    /** A node is busy catching up while over this share of its replicas is behind. A few may stay so for good. */
    private static final double MAX_LAGGING_REPLICA_SHARE = 0.1;

    private record Handover(ShardView shard, String source, String destination) {}

    private final ClusterView cluster;
    private final Map<Integer, List<String>> targets;
    private final ShardLoads loads;
    private final Map<Integer, String> owners = new HashMap<>();
    private final Map<String, Integer> shardCounts = new HashMap<>();
    private final Map<String, Double> nodeLoads = new HashMap<>();
    private final Set<String> busyNodeIds;
    private final boolean awaitingNode;
    private int remainingHandovers;
    private double movedLoad;

    private OwnerPlanner(ClusterView cluster, Map<Integer, List<String>> targets, ShardLoads loads, int maxHandovers) {
        this.cluster = cluster;
        this.targets = targets;
        this.loads = loads;
        this.remainingHandovers = maxHandovers;
        this.busyNodeIds = findBusyNodes(cluster, maxHandovers);
        this.awaitingNode = cluster.nodes().values().stream()
                .anyMatch(node ->
                        node.action() == Action.ACTIVE && node.liveness() != Liveness.GONE && !node.acceptsShards());
    }

    /** Returns the preferred owner of every shard, which is one of its {@code targets}. */
    static Map<Integer, String> planOwners(
            ClusterView cluster,
            Map<Integer, List<String>> targets,
            ShardLoads loads,
            Predicate<String> isInSlowStart,
            int maxHandovers) {
        var planner = new OwnerPlanner(cluster, targets, loads, maxHandovers);
        cluster.shards()
                .forEach(shard -> planner.assignOwner(shard, shard.plan().preferredOwner()));
        cluster.shards().forEach(planner::replaceUnsuitableOwner);
        planner.balanceLoad(isInSlowStart);
        planner.balanceCounts();
        return planner.owners;
    }

    /**
     * Returns the nodes that get no shard for balance: those that are catching up, and those for which a round of handovers
     * is still pending. Owners can postpone a handover, and would then execute all of them at once.
     */
    private static Set<String> findBusyNodes(ClusterView cluster, int maxHandovers) {
        var replicaCounts = new HashMap<String, Integer>();
        var laggingCounts = new HashMap<String, Integer>();
        var pendingCounts = new HashMap<String, Integer>();
        for (ShardView shard : cluster.shards()) {
            for (String nodeId : shard.record().replicas()) {
                replicaCounts.merge(nodeId, 1, Integer::sum);
                if (shard.served() && !shard.healthyReplicas().contains(nodeId)) {
                    laggingCounts.merge(nodeId, 1, Integer::sum);
                } else if (shard.served()
                        && nodeId.equals(shard.plan().preferredOwner())
                        && !nodeId.equals(shard.record().owner())) {
                    pendingCounts.merge(nodeId, 1, Integer::sum);
                }
            }
        }
        replicaCounts
                .entrySet()
                .removeIf(node -> pendingCounts.getOrDefault(node.getKey(), 0) < maxHandovers
                        && laggingCounts.getOrDefault(node.getKey(), 0) <= MAX_LAGGING_REPLICA_SHARE * node.getValue());
        return replicaCounts.keySet();
    }

    private void replaceUnsuitableOwner(ShardView shard) {
        List<String> candidates = findCandidates(shard);
        String preferredOwner = getOwner(shard);
        if (candidates.contains(preferredOwner)) {
            return;
        }
        String owner = shard.record().owner();
        if (shard.healthyReplicas().contains(owner)
                && getTarget(shard).contains(owner)
                && cluster.getNode(owner).action() == Action.ACTIVE) {
            // Accept the failover, even to a recovering node. Otherwise all of a node's shards would return to it at
            // once.
            assignOwner(shard, owner);
            return;
        }
        Optional<String> successor = candidates.stream().min(Comparator.comparingInt(this::getShardCount));
        if (!getTarget(shard).contains(preferredOwner)) {
            assignOwner(shard, successor.orElse(getTarget(shard).get(0)));
        } else if (cluster.getNode(preferredOwner).action() != Action.ACTIVE
                && successor.isPresent()
                && remainingHandovers > 0) {
            executeHandover(new Handover(shard, preferredOwner, successor.get()));
        }
    }

    /** Starts at most one move, because loads are measured with a delay. It picks the largest drop in a node's load. */
    private void balanceLoad(Predicate<String> isInSlowStart) {
        double steadyRatio = loads.isRebalancing() ? CONTINUING_LOAD_RATIO : STARTING_LOAD_RATIO;
        double maxRatio = awaitingNode ? AWAITING_NODE_RATIO : steadyRatio;
        findHandovers(shard -> loads.isHot(shard) && !loads.isCoolingDown(shard))
                .filter(handover -> getNodeLoad(handover.source()) >= BUSY_NODE_EDITS_PER_SECOND)
                .filter(handover -> !isInSlowStart.test(handover.destination())
                        || loads.getEditsPerSecond(handover.shard()) < SLOW_START_EDITS_PER_SECOND)
                .filter(handover -> getDestinationLoad(handover) < maxRatio * getNodeLoad(handover.source()))
                .max(Comparator.comparingDouble(handover -> Math.min(
                        loads.getEditsPerSecond(handover.shard()),
                        getNodeLoad(handover.source()) - getDestinationLoad(handover))))
                .ifPresent(handover -> {
                    loads.recordMove(handover.shard());
                    executeHandover(handover);
                });
    }

    private void balanceCounts() {
        List<Handover> handovers = findHandovers(shard -> !loads.isHot(shard) && !loads.isCoolingDown(shard))
                .toList();
        double maxMovedLoad = MAX_MOVED_LOAD_SHARE
                * cluster.shards().stream()
                        .mapToDouble(loads::getEditsPerSecond)
                        .sum();
        while (remainingHandovers > 0) {
            Optional<Handover> handover = handovers.stream()
                    .filter(candidate -> getCountDifference(candidate) > 1)
                    .filter(candidate -> getOwner(candidate.shard()).equals(candidate.source()))
                    .filter(candidate -> !awaitingNode
                            || getShardCount(candidate.destination())
                                    < AWAITING_NODE_RATIO * getShardCount(candidate.source()))
                    .max(Comparator.comparingInt(this::getCountDifference)
                            .thenComparingDouble(candidate -> -loads.getEditsPerSecond(candidate.shard())));
            if (handover.isEmpty()
                    || (movedLoad > 0
                            && movedLoad
                                            + loads.getEditsPerSecond(
                                                    handover.get().shard())
                                    > maxMovedLoad)) {
                return;
            }
            executeHandover(handover.get());
        }
    }

    /** Returns the possible handovers of shards that are at rest with their preferred owner, while any are allowed. */
    private Stream<Handover> findHandovers(Predicate<ShardView> condition) {
        if (remainingHandovers == 0) {
            return Stream.empty();
        }
        return cluster.shards().stream()
                .filter(shard -> shard.served() && !shard.isMoving())
                .filter(shard -> getOwner(shard).equals(shard.record().owner()))
                .filter(condition)
                .flatMap(shard -> findCandidates(shard).stream()
                        .filter(destination -> !busyNodeIds.contains(destination))
                        .map(destination -> new Handover(shard, getOwner(shard), destination)));
    }

    private List<String> findCandidates(ShardView shard) {
        return shard.healthyReplicas().stream()
                .filter(nodeId -> getTarget(shard).contains(nodeId)
                        && cluster.getNode(nodeId).acceptsShards())
                .toList();
    }

    private void executeHandover(Handover handover) {
        remainingHandovers--;
        movedLoad += loads.getEditsPerSecond(handover.shard());
        assignOwner(handover.shard(), handover.destination());
    }

    private void assignOwner(ShardView shard, String nodeId) {
        double load = loads.getEditsPerSecond(shard);
        String previousOwner = owners.put(shard.getShard(), nodeId);
        if (previousOwner != null) {
            shardCounts.merge(previousOwner, -1, Integer::sum);
            nodeLoads.merge(previousOwner, -load, Double::sum);
        }
        shardCounts.merge(nodeId, 1, Integer::sum);
        nodeLoads.merge(nodeId, load, Double::sum);
    }

    private double getDestinationLoad(Handover handover) {
        return getNodeLoad(handover.destination()) + loads.getEditsPerSecond(handover.shard());
    }

    private int getCountDifference(Handover handover) {
        return getShardCount(handover.source()) - getShardCount(handover.destination());
    }

    private int getShardCount(String nodeId) {
        return shardCounts.getOrDefault(nodeId, 0);
    }

    private double getNodeLoad(String nodeId) {
        return nodeLoads.getOrDefault(nodeId, 0.0);
    }

    private String getOwner(ShardView shard) {
        return Objects.requireNonNull(owners.get(shard.getShard()));
    }

    private List<String> getTarget(ShardView shard) {
        return Objects.requireNonNull(targets.get(shard.getShard()));
    }
}
