package dev.lattice.archive.cluster;

import dev.lattice.archive.format.ValueFile;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.sequencer.admin.AdminRequest;
import dev.lattice.sequencer.admin.LogAnswer;
import dev.lattice.sequencer.admin.LogPage;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;

/** What base copies and archivers read from a cluster. Thread-safe. Only {@code read} methods wait for other nodes. */
public interface ClusterSource {
    /** Receives a shard's values, by document and key. */
    interface ValueSink extends ValueFile.ValueVisitor {
        /** Precedes each attempt. The values of an earlier attempt are void. */
        void startAttempt();
    }

    /** See {@link ShardCopy}. */
    record ShardRead(NavigableMap<String, Long> indexesByStartId, List<String> omissions) {}

    ClusterConfig getConfig();

    /** Returns whether a restore is running or was interrupted, so that documents may be missing. */
    boolean isRestoreIncomplete();

    List<StoredRevocation> listRevocations();

    /** Returns the ID of the shard's owner, or an empty string. */
    String getOwner(int shard);

    /** Returns the current recovery epoch of each shard. */
    List<Long> readRecoveryEpochs();

    /** Throws an {@link IllegalStateException} if the node does not answer. */
    LogAnswer readLog(String nodeId, AdminRequest.FollowLog request) throws InterruptedException;

    /** Returns whether bytes of an answer to {@link #readLog} have just arrived from the node. */
    boolean isReceivingLog(String nodeId);

    /** Returns the IDs of the shard's replicas, with its owner. */
    List<String> listReplicas(int shard);

    /**
     * Returns entries after {@code cursor} that a replica has applied, or nothing if it does not retain the first. Throws an
     * {@link IllegalStateException} if the node does not answer.
     */
    Optional<LogPage> readRetainedLog(String nodeId, AdminRequest.LogCursor cursor, int maxBytes)
            throws InterruptedException;

    /** Reads a state that reflects at least {@code minIndex}. Throws a {@link RetryTimeoutException} if no replica offers one. */
    ShardRead readShard(int shard, long minIndex, ValueSink sink) throws IOException, InterruptedException;
}
