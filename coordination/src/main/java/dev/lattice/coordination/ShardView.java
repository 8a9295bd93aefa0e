package dev.lattice.coordination;

import dev.lattice.protocol.cluster.ShardPlan;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.List;
import java.util.Set;

/**
 * A shard as an observer of the coordinators sees it.
 *
 * @param served whether a live node reports that it serves the shard with a quorum
 * @param healthyReplicas the members of {@code record.replicas()} that are working and verified, and keep up with the owner
 * @param expectedReplicaCount three, unless the cluster has never had that many sequencers
 * @param editsPerSecond the load in its owner's latest status
 */
public record ShardView(
        ShardRecord record,
        ShardPlan plan,
        boolean served,
        List<String> healthyReplicas,
        int expectedReplicaCount,
        int editsPerSecond) {
    public int getShard() {
        return record.shard();
    }

    public boolean isUnderReplicated() {
        return healthyReplicas.size() < expectedReplicaCount;
    }

    /** Returns whether its replicas differ from the planned ones, or are changing. */
    public boolean isMoving() {
        return !record.nextReplicas().isEmpty()
                || !Set.copyOf(record.replicas()).equals(Set.copyOf(plan.targetReplicas()));
    }

    /** Returns the planned replicas that the record does not name yet. */
    public List<String> listNewReplicas() {
        return plan.targetReplicas().stream()
                .filter(nodeId -> !record.replicas().contains(nodeId))
                .toList();
    }

    /** Returns whether a takeover of this shard may need {@code nodeId}. */
    public boolean hasMember(String nodeId) {
        return record.replicas().contains(nodeId) || record.nextReplicas().contains(nodeId);
    }
}
