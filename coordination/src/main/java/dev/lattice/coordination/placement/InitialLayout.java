package dev.lattice.coordination.placement;

import dev.lattice.coordination.ClusterView;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.ShardPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Plans the shards of a new cluster. The nodes of each cell form a ring, and each shard's replicas are three adjacent nodes where the
 * zones allow it. A node then replicates with four peers at any cluster size, so a group commit sends four packets and
 * not one per node. See journal/replica-ring.md.
 */
public final class InitialLayout {
    private final ReplicaSelector selector;
    private final List<NodeRecord> ring;
    private final int replicaCount;
    private final int shardCount;
    private final boolean windowsDiverse;

    private InitialLayout(List<NodeRecord> nodes, int shardCount) {
        this.selector = new ReplicaSelector(nodes, shard -> "");
        this.ring = interleaveZones(nodes);
        this.replicaCount = Math.min(ClusterView.REPLICATION_FACTOR, nodes.size());
        this.shardCount = shardCount;
        long zoneCount = Math.min(replicaCount, countZones(nodes));
        this.windowsDiverse =
                IntStream.range(0, ring.size()).allMatch(start -> countZones(getWindow(start)) == zoneCount);
    }

    /** Returns a plan for every shard. Each preferred owner is the first of its shard's replicas. */
    public static List<ShardPlan> planShards(List<NodeRecord> nodes, int shardCount) {
        List<String> homeCells = HomeCells.assignShards(nodes, shardCount);
        Map<String, List<Integer>> shardsByCell =
                IntStream.range(0, shardCount).boxed().collect(Collectors.groupingBy(homeCells::get));
        var plans = new ShardPlan[shardCount];
        shardsByCell.forEach((cell, shards) -> {
            List<NodeRecord> members = nodes.stream()
                    .filter(node -> cell.isEmpty() || node.cell().equals(cell))
                    .toList();
            for (ShardPlan plan : planRing(members, shards.size())) {
                int shard = shards.get(plan.shard());
                plans[shard] = new ShardPlan(shard, plan.preferredOwner(), plan.targetReplicas());
            }
        });
        return List.of(plans);
    }

    private static List<ShardPlan> planRing(List<NodeRecord> nodes, int shardCount) {
        var layout = new InitialLayout(nodes, shardCount);
        for (int shard = 0; shard < shardCount; shard++) {
            layout.selector.adjustReplicaCount(
                    layout.ring.get(layout.getOwnerIndex(shard)).nodeId(), 1);
        }
        return IntStream.range(0, shardCount).mapToObj(layout::planShard).toList();
    }

    /**
     * Spaces the nodes of each zone evenly, so that adjacent nodes differ in zone. The order is otherwise pseudorandom:
     * a rolling restart goes by name, and would always stop the neighbor of the node that has just started.
     */
    private static List<NodeRecord> interleaveZones(List<NodeRecord> nodes) {
        var shuffledNodes = new ArrayList<>(nodes);
        Collections.shuffle(shuffledNodes, new Random(0));
        Map<String, List<NodeRecord>> zones = shuffledNodes.stream()
                .collect(Collectors.groupingBy(NodeRecord::zone, LinkedHashMap::new, Collectors.toList()));
        return zones.values().stream()
                .flatMap(zone -> IntStream.range(0, zone.size())
                        .mapToObj(index -> Map.entry((index + 0.5) / zone.size(), zone.get(index))))
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
    }

    private static long countZones(List<NodeRecord> nodes) {
        return nodes.stream().map(NodeRecord::zone).distinct().count();
    }

    private ShardPlan planShard(int shard) {
        int ownerIndex = getOwnerIndex(shard);
        // An owner takes each position in a window in turn, so that its shards fail over to all four peers.
        List<NodeRecord> candidates =
                windowsDiverse ? getWindow(ownerIndex - shard / ring.size() % replicaCount) : ring;
        List<String> candidateIds = candidates.stream().map(NodeRecord::nodeId).toList();
        var replicas = new ArrayList<>(List.of(ring.get(ownerIndex).nodeId()));
        while (replicas.size() < replicaCount) {
            String nodeId = selector.selectNode(shard, replicas, candidateIds).orElseThrow();
            selector.adjustReplicaCount(nodeId, 1);
            replicas.add(nodeId);
        }
        return new ShardPlan(shard, replicas.get(0), List.copyOf(replicas));
    }

    /** Deals shards in rounds. The last round may be short, and is spaced evenly to keep the replica counts even. */
    private int getOwnerIndex(int shard) {
        int indexInRound = shard % ring.size();
        int roundSize = Math.min(ring.size(), shardCount - shard + indexInRound);
        return indexInRound * ring.size() / roundSize;
    }

    private List<NodeRecord> getWindow(int start) {
        return IntStream.range(start, start + replicaCount)
                .mapToObj(index -> ring.get(Math.floorMod(index, ring.size())))
                .toList();
    }
}
