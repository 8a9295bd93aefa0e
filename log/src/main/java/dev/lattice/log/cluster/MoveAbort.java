package dev.lattice.log.cluster;

import dev.lattice.log.storage.Replica;
import dev.lattice.log.storage.ReplicaState;
import dev.lattice.protocol.cluster.ShardRecord;
import java.util.List;

/**
 * A claim of a joint record aborts its move. The coordinators may have lost the next record, which finished that move, so
 * the next replicas first promise its epoch to nobody, and the claim skips it.
 */
public final class MoveAbort {
    /** A node ID is a key of the coordinators, so it contains no slash. */
    private static final String NO_OWNER = "/";

    private MoveAbort() {}

    /** Keeps {@code replica} of {@code nodeId} from finishing the move of {@code record}, if there is one. */
    public static void promiseAbort(ShardRecord record, String nodeId, Replica replica) {
        if (record.nextReplicas().contains(nodeId)) {
            replica.promiseEpoch(record.epoch() + 1, NO_OWNER);
        }
    }

    /** Returns the record with which {@code nodeId} claims {@code record} and aborts its move, if there is one. */
    public static ShardRecord createClaimedRecord(ShardRecord record, String nodeId) {
        long epoch = record.epoch() + (record.nextReplicas().isEmpty() ? 1 : 2);
        return new ShardRecord(record.shard(), epoch, nodeId, record.replicas(), List.of(), record.recoveryEpoch());
    }

    /** Returns whether {@code state} shows that a record has followed {@code record}. */
    public static boolean hasSeenLaterRecord(ReplicaState state, ShardRecord record) {
        return state.promisedEpoch() > record.epoch() + (state.promisedOwner().equals(NO_OWNER) ? 1 : 0);
    }
}
