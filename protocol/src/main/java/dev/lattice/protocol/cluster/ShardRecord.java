package dev.lattice.protocol.cluster;

import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * The authority on who may write a shard's log. Changed only by compare-and-set; every change raises {@code epoch}.
 *
 * @param epoch the fencing token; 0 from cluster creation until the first claim, so no entry exists at epoch 0
 * @param owner node ID, or empty if nobody has claimed this epoch
 * @param nextReplicas empty unless a membership change is in progress
 * @param recoveryEpoch the epoch of the latest forced recovery or restore from backup, or 0. Both may drop committed
 *     entries, so this is part of the generation of the shard's documents.
 */
public record ShardRecord(
        int shard, long epoch, String owner, List<String> replicas, List<String> nextReplicas, long recoveryEpoch) {
    /** A node without a log reports no epoch, but may remember a lost record, and ignores all that do not exceed it. */
    private static final int FORCED_RECOVERY_EPOCH_GAP = 1024;

    /** Returns whether this epoch's takeover may proceed without a verified quorum. */
    public boolean permitsForcedTakeover() {
        return recoveryEpoch == epoch;
    }

    /** Returns whether nobody may claim the shard, because its replicas may have moved in writes that are lost. */
    public boolean awaitsRecovery() {
        return recoveryEpoch > epoch;
    }

    /** Returns a record without an owner that {@link #awaitsRecovery}. {@code newEpoch} must exceed every earlier one. */
    public ShardRecord suspendClaims(long newEpoch) {
        return new ShardRecord(shard, newEpoch, "", replicas, nextReplicas, newEpoch + 1);
    }

    /**
     * Returns the record under which the highest of {@code logsByNode} continues the shard, which may lose acknowledged
     * entries. The other replicas are those whose logs end in the same epoch, and so are prefixes of it.
     */
    public ShardRecord createForcedRecovery(Map<String, ReplicaLog> logsByNode) {
        long lastEpoch =
                Collections.max(logsByNode.values(), ReplicaLog.POSITION_ORDER).lastEpoch();
        List<String> survivors = logsByNode.entrySet().stream()
                .filter(entry -> entry.getValue().lastEpoch() == lastEpoch)
                .sorted(Map.Entry.comparingByValue(
                        ReplicaLog.POSITION_ORDER.reversed().thenComparing(ReplicaLog::damaged)))
                .limit(replicas.size())
                .map(Map.Entry::getKey)
                .toList();
        long newEpoch = FORCED_RECOVERY_EPOCH_GAP
                + logsByNode.values().stream()
                        .mapToLong(ReplicaLog::promisedEpoch)
                        .reduce(epoch, Math::max);
        return new ShardRecord(shard, newEpoch, survivors.get(0), survivors, List.of(), newEpoch);
    }

    /**
     * Returns a record with the same owner and members, under which every document has a new generation. Its takeover is
     * not a forced one.
     *
     * @param newRecoveryEpoch must exceed every epoch that the shard has had
     */
    public ShardRecord withNewGeneration(long newRecoveryEpoch) {
        return new ShardRecord(shard, newRecoveryEpoch + 1, owner, replicas, nextReplicas, newRecoveryEpoch);
    }
}
