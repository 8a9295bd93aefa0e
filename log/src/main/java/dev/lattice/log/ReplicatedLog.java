package dev.lattice.log;

import dev.lattice.protocol.cluster.ReplicationStatus;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** One node's view of all shard logs. Every method and callback runs on the node's event loop. */
public interface ReplicatedLog {
    /** A node's own view of its disk and replicas, and whether its peers have found it since it started.
     *
     * @param unrepairableShards the shards whose replicas lack only values that no peer can read
     */
    record Health(
            boolean diskHealthy,
            List<Integer> unverifiedShards,
            List<Integer> unrepairableShards,
            long laggingReplicaCount,
            boolean reachedByPeers,
            ReplicationStatus replication) {}

    /** Recovers from disk, joins the cluster and starts calling {@code listener}. */
    void start(OwnershipListener listener);

    /**
     * Appends {@code payload}, which must not be empty, to a shard that this node serves. It commits unless {@link
     * OwnershipListener#onServingStopped} comes first, in which case its outcome is unknown.
     *
     * @return the entry's index in the shard log
     */
    long append(int shard, byte[] payload);

    /** Returns whether a served shard admits new entries. It does not while its backlog is full. */
    boolean canAppend(int shard);

    /** Returns whether bulk writes should wait for this node's store. That happens long before {@link #canAppend} fails. */
    boolean isStoreLagging();

    /** Returns whether this node serves {@code shard} and a quorum answered it within the lease timeout. */
    boolean hasQuorum(int shard);

    /** Returns the last index of {@code shard} that this node knows to be committed. */
    long getCommitIndex(int shard);

    /**
     * Returns the committed entries that the store may not reflect yet, or none if the replica is out of service. This
     * node need not serve {@code shard}.
     */
    List<LogEntry> listUnappliedEntries(int shard);

    /** Returns how often this node's replica was replaced. While the count is unchanged, its committed log only grows. */
    long getResetCount(int shard);

    /** Returns the epoch of a served shard's latest forced recovery, or 0. No committed entry was dropped since. */
    long getRecoveryEpoch(int shard);

    /**
     * Reports true once a quorum has confirmed this node's epoch after the call, which makes a read of the committed
     * state linearizable. Reports false if serving stops or the lease timeout passes. Concurrent calls share messages.
     */
    void confirmEpoch(int shard, Consumer<Boolean> callback);

    /** Reports that the stored state of {@code shard} is damaged. The replica is discarded and copied from a peer. */
    void reportCorruption(int shard);

    /** Returns this node, and the peers that have answered it throughout the last stable period. */
    Set<String> listLiveNodes();

    /** Returns the worst recent time for a sync of this node's journal, plus that for a round trip to a typical peer. */
    long getCommitLatencyNanos();

    /** Sets the nodes that should own no shard. Their shards are claimed once a quorum of replicas agrees. */
    void setDegradedNodes(List<String> nodeIds);

    Health getHealth();

    /** Hands over every served shard, records a clean shutdown, then calls {@code onStopped}. */
    void stop(Runnable onStopped);
}
