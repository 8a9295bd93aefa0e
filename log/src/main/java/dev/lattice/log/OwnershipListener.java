package dev.lattice.log;

import dev.lattice.protocol.cluster.ClusterConfig;
import java.util.List;

/** Tells the sequencer about the shards that this node owns. Never called from within a {@link ReplicatedLog} method. */
public interface OwnershipListener {
    /** Called once, before any other method, when the node has joined the cluster. */
    void onClusterJoined(ClusterConfig config);

    /**
     * The epoch-start entry has committed, and {@link ReplicatedLog#append} may be called.
     *
     * @param unappliedEntries the committed entries that the store may not reflect yet, in order; an apply in progress
     *     may write a prefix of them at any time
     */
    void onServingStarted(int shard, long epoch, List<LogEntry> unappliedEntries);

    /** The entries of a served shard through {@code commitIndex} are fsynced on a quorum. */
    void onCommitted(int shard, long commitIndex);

    /** Reads of the store now reflect the entries of a served shard through {@code appliedIndex}. */
    void onApplied(int shard, long appliedIndex);

    /**
     * This node no longer serves the shard. Its stored state may be replaced from now on, so the results of reads that
     * are still in progress must be discarded.
     */
    void onServingStopped(int shard);
}
