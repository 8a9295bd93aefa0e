package dev.lattice.log.storage;

import dev.lattice.log.LogEnvironment;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds the replicas from the store's applied positions and the journal. It blocks, so it runs off the event loop. */
public final class DiskRecovery implements JournalFormat.Visitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskRecovery.class);

    /** One shard during replay. */
    private static final class ShardReplay {
        final LogTail journalTail = new LogTail();
        ReplicaState state = ReplicaState.ABSENT;
        LogPosition appliedPosition = LogPosition.START;
        int appliedChecksum = LogPrefix.UNKNOWN_CHECKSUM;

        @Nullable
        CopyCursor copyCursor;

        boolean storeDamaged;
    }

    private final List<ShardReplay> shards = new ArrayList<>();
    private final Map<Integer, DelegateState> delegateStates = new TreeMap<>();
    private final String nodeId;
    private final long clusterId;
    private @Nullable DiskIdentity identity;
    private long writeCounter;
    private long firstDelegateIncarnation;

    private DiskRecovery(LogEnvironment environment, ClusterConfig config) {
        nodeId = environment.nodeId();
        clusterId = config.clusterId();
        for (int shard = 0; shard < config.shardCount(); shard++) {
            shards.add(readStoredState(environment.store(), shard));
        }
    }

    /**
     * Reads the disk. A damaged journal is deleted, which leaves every replica stale at its applied position.
     *
     * @throws IllegalStateException if the disk belongs to another node or cluster
     */
    public static DiskContents readDisk(LogEnvironment environment, ClusterConfig config) {
        StoreFormat.deleteUnusedLostKeys(environment.store(), config.shardCount());
        var recovery = new DiskRecovery(environment, config);
        try {
            environment.journal().replayRecords(recovery::replayRecord);
        } catch (StorageException exception) {
            if (!exception.isCorruption()) {
                throw exception;
            }
            LOGGER.error("The journal is damaged; every replica will be repaired from its peers", exception);
            environment.journal().discardAllRecords();
            recovery = new DiskRecovery(environment, config);
        }
        return new DiskContents(
                recovery.identity,
                recovery.writeCounter,
                recovery.shards.stream().map(DiskRecovery::finishReplay).toList(),
                recovery.delegateStates,
                recovery.firstDelegateIncarnation);
    }

    @Override
    public void visitIdentity(DiskIdentity storedIdentity) {
        if (storedIdentity.clusterId() != clusterId || !storedIdentity.nodeId().equals(nodeId)) {
            throw new IllegalStateException(
                    "The data directory belongs to nodeId=%s of clusterId=%d, not to nodeId=%s of clusterId=%d"
                            .formatted(storedIdentity.nodeId(), storedIdentity.clusterId(), nodeId, clusterId));
        }
        identity = storedIdentity;
    }

    @Override
    public void visitState(int shard, ReplicaState state) {
        shards.get(shard).state = state;
    }

    @Override
    public void visitEntries(int shard, EntryBatch batch) {
        ShardReplay replay = shards.get(shard);
        LogTail tail = replay.journalTail;
        tail.overwriteEntries(batch);
        // Applied entries are dropped as they are read, so that replay needs no more memory than normal operation.
        if (tail.getLastIndex() < replay.appliedPosition.index()) {
            tail.discardThrough(tail.getLastIndex());
        } else if (tail.containsPosition(replay.appliedPosition)) {
            tail.discardThrough(replay.appliedPosition.index());
        }
    }

    @Override
    public void visitDelegateState(int shard, DelegateState state) {
        delegateStates.put(shard, state);
    }

    @Override
    public void visitFirstDelegateIncarnation(long incarnation) {
        firstDelegateIncarnation = incarnation;
    }

    private void replayRecord(long recordNumber, byte[] record) {
        try {
            JournalFormat.readRecord(record, this);
        } catch (MalformedDataException exception) {
            throw new StorageException("Malformed journal recordNumber=" + recordNumber, true, exception);
        }
        writeCounter = recordNumber;
    }

    private static ShardReplay readStoredState(KeyValueReader store, int shard) {
        var replay = new ShardReplay();
        try {
            LogPrefix applied = StoreFormat.readAppliedPrefix(store, shard);
            replay.appliedPosition = applied.position();
            replay.appliedChecksum = applied.checksum();
            replay.copyCursor = StoreFormat.readCopyCursor(store, shard);
        } catch (StorageException exception) {
            if (!exception.isCorruption()) {
                throw exception;
            }
            LOGGER.error("The stored state of shard={} is damaged and will be copied from a peer", shard, exception);
            replay.storeDamaged = true;
        }
        return replay;
    }

    private static DiskContents.StoredReplica finishReplay(ShardReplay replay) {
        ReplicaHealth health = ReplicaHealth.recoverFrom(replay.state, replay.copyCursor);
        LogTail tail = replay.journalTail;
        if (!tail.getBase().equals(replay.appliedPosition)) {
            // The journal's entries do not connect to the stored state, so they cannot be used.
            health = health.recordLoss(tail.getLastPosition());
            tail.resetTo(replay.appliedPosition);
        }
        tail.setBaseChecksum(replay.appliedChecksum);
        if (replay.storeDamaged) {
            health = health.markDamaged();
        }
        return new DiskContents.StoredReplica(replay.state.withHealth(health), tail, replay.copyCursor);
    }
}
