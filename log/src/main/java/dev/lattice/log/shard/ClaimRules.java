package dev.lattice.log.shard;

import dev.lattice.log.storage.ReplicaState;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.List;

/** The records that claims write, and who may support them although the coordinators can lose writes. */
final class ClaimRules {
    /** A voter of an earlier release promises the epoch after a joint record to this owner, so claims skip that epoch. */
    private static final String NO_OWNER = "/";

    private ClaimRules() {}

    /**
     * Returns the record with which {@code nodeId} claims {@code record}. It keeps a move, because a lost record may have
     * finished it after the votes. The takeover then fences the next replicas too.
     */
    static ShardRecord createClaimedRecord(ShardRecord record, String nodeId) {
        long epoch = record.epoch() + (record.nextReplicas().isEmpty() ? 1 : 2);
        return new ShardRecord(
                record.shard(), epoch, nodeId, record.replicas(), record.nextReplicas(), record.recoveryEpoch());
    }

    /**
     * Returns the record with which the owner that started the move of {@code record} aborts it. It has no votes, so it
     * skips no epoch, or it could pass those of a lost move.
     */
    static ShardRecord createAbortRecord(ShardRecord record) {
        return new ShardRecord(
                record.shard(),
                record.epoch() + 1,
                record.owner(),
                record.replicas(),
                List.of(),
                record.recoveryEpoch());
    }

    /** Returns whether {@code state} shows a record after {@code record}, or another one with its epoch. */
    static boolean hasSeenOtherRecord(ReplicaState state, ShardRecord record) {
        if (state.promisedOwner().equals(NO_OWNER)) {
            return state.promisedEpoch() > record.epoch() + 1;
        }
        return state.promisedEpoch() > record.epoch()
                || (state.promisedEpoch() == record.epoch()
                        && !state.promisedOwner().isEmpty()
                        && !state.promisedOwner().equals(record.owner()));
    }
}
