package dev.lattice.protocol.cluster;

import java.util.Map;

/**
 * The log's part of a {@link NodeStatus}.
 *
 * @param ownerlessLogs by shard, the node's non-empty replicas whose lease nobody renews, whether or not the shard's
 *     record names the node
 */
public record ReplicationStatus(Map<Integer, ReplicaLog> ownerlessLogs) {
    public static final ReplicationStatus EMPTY = new ReplicationStatus(Map.of());
}
