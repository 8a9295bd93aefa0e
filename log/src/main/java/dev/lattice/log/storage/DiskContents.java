package dev.lattice.log.storage;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node finds on its disk at startup.
 *
 * @param identity null if the journal is empty or was damaged
 * @param writeCounter the number of the last journal record
 */
public record DiskContents(
        @Nullable DiskIdentity identity,
        long writeCounter,
        List<StoredReplica> replicas,
        Map<Integer, DelegateState> delegateStates,
        long firstDelegateIncarnation) {
    /** The recovered state of one shard. */
    public record StoredReplica(
            ReplicaState state, LogTail tail, @Nullable CopyCursor copyCursor) {}
}
