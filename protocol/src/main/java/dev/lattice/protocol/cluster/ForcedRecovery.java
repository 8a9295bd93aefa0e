package dev.lattice.protocol.cluster;

import java.util.List;

/**
 * An operator's permission to take over a shard without a verified quorum, which may lose acknowledged edits.
 *
 * @param epoch the {@link ShardRecord} epoch that the operator saw
 * @param lostNodes the replicas whose answers the takeover does not wait for
 */
public record ForcedRecovery(int shard, long epoch, List<String> lostNodes) {}
