package dev.lattice.protocol.cluster;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The log's part of a {@link NodeStatus}.
 *
 * @param ownerlessLogs by shard, the node's non-empty replicas whose lease nobody renews, whether or not the shard's
 *     record names the node
 * @param pendingShards the shards whose lease is renewed, so that {@code ownerlessLogs} omits them, by an owner that
 *     this node does not know to serve
 * @param leaseOwnerIds the sequencers from which this node receives renewals of a lease
 * @param laggingShardsByFollower the shards that the node serves, for each member that does not keep up with them
 * @param receivedPageCount the pages of catch-ups and copies that this process has received; a large page counts
 *     once for each part
 * @param scrubAgeSeconds the age of the oldest stored data that the node's scrub has not verified since
 */
public record ReplicationStatus(
        Map<Integer, ReplicaLog> ownerlessLogs,
        List<Integer> pendingShards,
        List<String> leaseOwnerIds,
        Map<String, List<Integer>> laggingShardsByFollower,
        long receivedPageCount,
        long scrubAgeSeconds) {
    public static final ReplicationStatus EMPTY = new ReplicationStatus(Map.of(), List.of(), List.of(), Map.of(), 0, 0);

    /** A node of release 0.4.0 reports no {@code pendingShards}, and one of 0.5.0 no {@code leaseOwnerIds}. */
    public ReplicationStatus {
        pendingShards = Objects.requireNonNullElse(pendingShards, List.of());
        leaseOwnerIds = Objects.requireNonNullElse(leaseOwnerIds, List.of());
    }
}
