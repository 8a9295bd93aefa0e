package dev.lattice.coordination.zookeeper;

import dev.lattice.coordination.ClusterCreator;
import dev.lattice.coordination.ClusterView;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ResumeKeyRecord;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.MetadataStore.Outcome;
import dev.lattice.runtime.MetadataStore.Versioned;
import dev.lattice.runtime.RevocationWriter;
import dev.lattice.runtime.netty.NettyEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;

/** An operator's blocking access to the cluster's records. Failures are {@link AdminException}s. */
public final class ClusterAdmin implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    /** A restore stores thousands of revocations in turn, and would have to start again after one failure. */
    private static final Duration REVOCATION_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration MARKING_TIMEOUT = Duration.ofMinutes(2);

    private final Ensemble ensemble;
    private final NettyEventLoop loop = new NettyEventLoop("admin");
    private final ZooKeeperMetadataStore store;
    private final BlockingMetadataStore blockingStore;

    public ClusterAdmin(Ensemble ensemble) {
        this.ensemble = ensemble;
        store = new ZooKeeperMetadataStore(ensemble, loop);
        blockingStore = new BlockingMetadataStore(store, loop);
    }

    /**
     * Creates the cluster once {@code sequencerCount} sequencers have registered. It may be repeated after a failure.
     *
     * @return false if the cluster already existed, in which case nothing changed
     */
    public boolean createCluster(int sequencerCount, int shardCount, Duration timeout) {
        var creator = new ClusterCreator(loop, store, sequencerCount, shardCount);
        var deadline = new Deadline(timeout);
        try (var ensembleAdmin = new EnsembleAdmin(ensemble)) {
            ensembleAdmin.initializeMembers(deadline);
        }
        ClusterCreator.Result result =
                blockingStore.awaitCallback(callback -> creator.createCluster(deadline.getRemainingTime(), callback));
        boolean isCreated = switch (result.status()) {
            case CREATED -> true;
            case ALREADY_EXISTS -> false;
            case FAILED -> throw new AdminException("Cannot create the cluster: " + result.detail());
        };
        createResumeKey(ResumeKeyRecord.generateKey());
        return isCreated;
    }

    /** Creates the cluster's resume key, unless it has one. */
    public void createResumeKey(ResumeKeyRecord record) {
        var deadline = new Deadline(REQUEST_TIMEOUT);
        while (blockingStore.compareAndSet(MetadataTable.RESUME_KEYS, ResumeKeyRecord.KEY, null, record)
                == Outcome.UNKNOWN) {
            deadline.pauseOrFail("cannot write the resume key");
        }
    }

    /** Reads a whole table linearizably. */
    public <T> Map<String, Versioned<T>> readTable(MetadataTable<T> table) {
        var deadline = new Deadline(REQUEST_TIMEOUT);
        while (true) {
            Optional<Map<String, Versioned<T>>> records = blockingStore.readTable(table);
            if (records.isPresent()) {
                return records.get();
            }
            deadline.pauseOrFail("coordinators " + ensemble.members() + " have no quorum, or cannot be reached");
        }
    }

    /** See {@link ZooKeeperMetadataStore#watchTable}. {@code listener} runs on this object's thread. */
    public <T> void watchTable(MetadataTable<T> table, BiConsumer<String, Versioned<T>> listener) {
        store.watchTable(table, listener);
    }

    /** Returns the cluster's configuration, and fails if the cluster does not exist. */
    public ClusterConfig readConfig() {
        Versioned<ClusterConfig> config = readTable(MetadataTable.CLUSTER).get(ClusterConfig.KEY);
        if (config == null) {
            throw new AdminException("The cluster does not exist; run 'lattice admin init'");
        }
        return config.value();
    }

    /** Raises the feature level to {@code level}, unless it is already that high. The caller checks the nodes. */
    public void raiseFeatureLevel(int level) {
        var deadline = new Deadline(REQUEST_TIMEOUT);
        while (true) {
            Versioned<ClusterConfig> stored =
                    Objects.requireNonNull(readTable(MetadataTable.CLUSTER).get(ClusterConfig.KEY));
            if (stored.value().featureLevel() >= level
                    || blockingStore.compareAndSet(
                                    MetadataTable.CLUSTER,
                                    ClusterConfig.KEY,
                                    stored.value(),
                                    stored.value().withFeatureLevel(level))
                            == Outcome.APPLIED) {
                return;
            }
            deadline.pauseOrFail("cannot write featureLevel=" + level);
        }
    }

    /** Returns the cluster's state. It waits for each sequencer's next status, which shows that the node is alive. */
    public ClusterView observeCluster() {
        readConfig();
        return ClusterObserver.observeCluster(this::readTable);
    }

    /** Writes a record whatever its current value. */
    public <T> void putRecord(MetadataTable<T> table, String key, T value) {
        var deadline = new Deadline(REQUEST_TIMEOUT);
        while (true) {
            Versioned<T> current = readTable(table).get(key);
            if (blockingStore.compareAndSet(table, key, current == null ? null : current.value(), value)
                    == Outcome.APPLIED) {
                return;
            }
            deadline.pauseOrFail("cannot write key=" + key + " of table=" + table.name());
        }
    }

    /** Writes a record if it still equals {@code expectedValue}, and returns whether that is known to have applied. */
    public <T> boolean replaceRecord(MetadataTable<T> table, String key, T expectedValue, T value) {
        return blockingStore.compareAndSet(table, key, expectedValue, value) == Outcome.APPLIED;
    }

    /** Writes a record unless {@code key} has one, and returns the record that it then has. */
    public <T> T putRecordIfAbsent(MetadataTable<T> table, String key, T value) {
        blockingStore.compareAndSet(table, key, null, value);
        Versioned<T> stored = readTable(table).get(key);
        if (stored == null) {
            throw new AdminException("Cannot write key=" + key + " of table=" + table.name());
        }
        return stored.value();
    }

    /** Marks every shard as restored, so that its restored documents require callers to name a generation. */
    public void markShardsRestored() {
        var deadline = new Deadline(MARKING_TIMEOUT);
        while (true) {
            List<Outcome> outcomes = readTable(MetadataTable.SHARDS).values().stream()
                    .filter(stored -> stored.value().recoveryEpoch() == 0)
                    .map(this::startNewGeneration)
                    .toList();
            if (outcomes.stream().allMatch(Outcome.APPLIED::equals)) {
                return;
            }
            deadline.pauseOrFail("cannot write the shard records");
        }
    }

    /** Stores {@code revocation}, from where the sequencers relay it to every gateway. */
    public void storeRevocation(Revocation revocation) {
        storeRevocation(StoredRevocation.fromRevocation(revocation, StoredRevocation.OPERATOR));
    }

    /** Stores {@code revocation} within the quota of its requester. */
    public void storeRevocation(StoredRevocation revocation) {
        var deadline = new Deadline(REVOCATION_TIMEOUT);
        while (true) {
            DocumentResponse response = blockingStore.awaitCallback(
                    callback -> new RevocationWriter(loop, store).storeRevocation(revocation, callback));
            if (!(response instanceof Failure failure)) {
                return;
            }
            if (!failure.equals(RevocationWriter.NO_ANSWER)) {
                throw new AdminException(failure.message());
            }
            deadline.pauseOrFail(failure.message());
        }
    }

    @Override
    public void close() {
        store.close();
        loop.close();
    }

    private Outcome startNewGeneration(Versioned<ShardRecord> stored) {
        ShardRecord record = stored.value();
        return blockingStore.compareAndSet(
                MetadataTable.SHARDS,
                Integer.toString(record.shard()),
                stored.value(),
                record.withNewGeneration(record.epoch() + 1));
    }
}
