package dev.lattice.coordination.placement;

import dev.lattice.protocol.cluster.NodeRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;

/** Chooses the node for a new replica: first by zone diversity, then by the shard's home cell, then by the number of replicas that it holds. */
final class ReplicaSelector {

    private final Map<String, String> zonesByNode = new HashMap<>();
    private final Map<String, Integer> replicaCounts = new HashMap<>();

    private final Map<String, String> cellsByNode = new HashMap<>();
    private final IntFunction<String> getHomeCell;

    /** @param getHomeCell see {@link HomeCells#assignShards} */
    ReplicaSelector(List<NodeRecord> nodes, IntFunction<String> getHomeCell) {
        this.getHomeCell = getHomeCell;
        for (NodeRecord node : nodes) {
            zonesByNode.put(node.nodeId(), node.zone());
            cellsByNode.put(node.nodeId(), node.cell());
        }
    }

    /** Returns the best of {@code candidates} to join {@code retainedReplicas}. */
    Optional<String> selectNode(int shard, List<String> retainedReplicas, List<String> candidates) {
        return candidates.stream()
                .filter(nodeId -> !retainedReplicas.contains(nodeId))
                .min(Comparator.<String>comparingInt(nodeId -> countZonePeers(nodeId, retainedReplicas))
                        .thenComparing(nodeId -> !isInHomeCell(shard, nodeId))
                        .thenComparingInt(this::getReplicaCount)
                        // A failed node's shards spread over many nodes.
                        .thenComparingLong(nodeId -> HomeCells.hashPair(shard, nodeId)));
    }

    boolean isInHomeCell(int shard, String nodeId) {
        String homeCell = getHomeCell.apply(shard);
        return homeCell.isEmpty() || homeCell.equals(cellsByNode.get(nodeId));
    }

    /** Returns how many of {@code replicas} are in the zone of {@code nodeId}. */
    int countZonePeers(String nodeId, List<String> replicas) {
        int count = 0;
        for (String replica : replicas) {
            count += Objects.equals(zonesByNode.get(replica), zonesByNode.get(nodeId)) ? 1 : 0;
        }
        return count;
    }

    int getReplicaCount(String nodeId) {
        return replicaCounts.getOrDefault(nodeId, 0);
    }

    void adjustReplicaCount(String nodeId, int change) {
        replicaCounts.merge(nodeId, change, Integer::sum);
    }
}
