package dev.lattice.coordination.placement;

import dev.lattice.protocol.cluster.NodeRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;

/** Chooses the node for a new replica: first by zone diversity, then by the number of replicas that it holds. */
final class ReplicaSelector {

    private final Map<String, String> zonesByNode = new HashMap<>();
    private final Map<String, Integer> replicaCounts = new HashMap<>();

    ReplicaSelector(List<NodeRecord> nodes) {
        nodes.forEach(node -> zonesByNode.put(node.nodeId(), node.zone()));
    }

    /** Returns the best of {@code candidates} to join {@code retainedReplicas}. */
    Optional<String> selectNode(int shard, List<String> retainedReplicas, List<String> candidates) {
        return candidates.stream()
                .filter(nodeId -> !retainedReplicas.contains(nodeId))
                .min(Comparator.<String>comparingInt(nodeId -> countZonePeers(nodeId, retainedReplicas))
                        .thenComparingInt(this::getReplicaCount)
                        .thenComparingLong(nodeId -> hashPair(shard, nodeId)));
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

    /** Breaks ties differently for each shard, so that a failed node's shards spread over many nodes. */
    private static long hashPair(int shard, String nodeId) {
        return new SplittableRandom(((long) shard << 32) ^ nodeId.hashCode()).nextLong();
    }
}
