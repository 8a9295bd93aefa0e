package dev.lattice.log.cluster;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.LogEnvironment;
import dev.lattice.log.NodeContext;
import dev.lattice.log.storage.DiskContents;
import dev.lattice.log.storage.DiskIdentity;
import dev.lattice.log.storage.DiskRecovery;
import dev.lattice.log.storage.NodeStorage;
import dev.lattice.log.storage.Replica;
import dev.lattice.log.storage.StorageFailures;
import dev.lattice.log.witness.RollbackDetector;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.protocol.cluster.WitnessRecord;
import dev.lattice.runtime.LevelMigration;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.MetadataStore.Versioned;
import dev.lattice.runtime.storage.CrashMarker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a node from its start to the point where it may answer peers. Each step is retried until it succeeds:
 *
 * <ol>
 *   <li>wait for the cluster to exist, and read the disk;
 *   <li>unless the disk matches its shutdown record or its crash marker, and no witness has seen a later write, mark every replica unverified, and fsync;
 *   <li>raise the incarnation in the coordinators;
 *   <li>read every shard's epoch linearizably, and fsync it as the promised epoch.
 * </ol>
 */
public final class Registration {
    private static final Logger LOGGER = LoggerFactory.getLogger(Registration.class);

    /**
     * A registered node. {@code shardRecords} is indexed by shard, and was read after the registration.
     *
     * @param trustedPosition the end of the disk at this start, if it matched the shutdown record or the crash marker
     */
    public record Result(
            ClusterConfig config,
            NodeStorage storage,
            NodeRecord nodeRecord,
            List<Versioned<ShardRecord>> shardRecords,
            Map<String, Versioned<WitnessRecord>> witnessRecords,
            CrashMarker.@Nullable Position trustedPosition) {}

    private final NodeContext context;
    private final LogEnvironment environment;
    private final EntryApplier applier;
    private final Consumer<Result> onRegistered;
    private Map<String, Versioned<WitnessRecord>> witnessRecords = Map.of();
    private CrashMarker.@Nullable Position trustedPosition;
    private boolean diskOld;
    private boolean cancelled;

    public Registration(NodeContext context, EntryApplier applier, Consumer<Result> onRegistered) {
        this.context = context;
        this.environment = context.environment();
        this.applier = applier;
        this.onRegistered = onRegistered;
    }

    public void start() {
        readTable(MetadataTable.CLUSTER, records -> {
            Versioned<ClusterConfig> config = records.get(ClusterConfig.KEY);
            if (config == null) {
                announceNode();
            } else if (config.value().featureLevel() < FeatureLevel.LOWEST) {
                new LevelMigration(environment.loop(), environment.metadata()).raiseLevel(this::start);
            } else {
                new FeatureLevelWatcher(environment).start(config.value());
                readDisk(config.value());
            }
        });
    }

    public void cancel() {
        cancelled = true;
    }

    /** Cluster creation assigns shards to the nodes that it can see. Incarnation 0 has promised nothing. */
    private void announceNode() {
        var record = new NodeRecord(
                environment.nodeId(), environment.address(), environment.zone(), 0, -1, environment.cell());
        environment
                .metadata()
                .compareAndSet(
                        MetadataTable.NODES,
                        environment.nodeId(),
                        null,
                        record,
                        outcome -> context.scheduleRetry(this::start));
    }

    private void readDisk(ClusterConfig config) {
        environment
                .journalExecutor()
                .submit(
                        () -> DiskRecovery.readDisk(environment, config),
                        contents -> readTable(MetadataTable.WITNESSES, records -> {
                            witnessRecords = records;
                            readNodeRecord(previous -> markReplicas(config, contents, previous));
                        }),
                        failure -> {
                            LOGGER.error(
                                    "Cannot read the disk; retrying", StorageFailures.requireStorageFailure(failure));
                            context.scheduleRetry(this::start);
                        });
    }

    private void markReplicas(ClusterConfig config, DiskContents contents, Optional<NodeRecord> previous) {
        DiskIdentity identity = contents.identity();
        CrashMarker.Position marker = environment.crashMarker().readPosition().orElse(null);
        List<WitnessRecord.Report> witnessedReports = listWitnessedReports();
        DiskAge diskAge =
                DiskAge.assessDisk(identity, contents.writeCounter(), previous.orElse(null), marker, witnessedReports);
        boolean mayHaveResumed = !witnessedReports.isEmpty()
                || (marker != null && marker.writeCounter() == RollbackDetector.ROLLED_BACK);
        // A snapshot can roll the marker back too. That is harmless, because every owner publishes its partial commits.
        boolean trustsMarker = diskAge != DiskAge.OLD
                && marker != null
                && previous.isPresent()
                && marker.incarnation() == previous.get().incarnation();
        if (identity != null && (diskAge == DiskAge.CURRENT || trustsMarker)) {
            trustedPosition = new CrashMarker.Position(identity.confirmedIncarnation(), contents.writeCounter());
        }
        LOGGER.info("Starting nodeId={} with diskAge={}, trustsMarker={}", environment.nodeId(), diskAge, trustsMarker);
        diskOld = diskAge == DiskAge.OLD;
        var storage = new NodeStorage(context, contents, applier);
        for (Replica replica : storage.getReplicas()) {
            if (diskAge == DiskAge.OLD
                    && mayHaveResumed
                    && context.isLocalNode(replica.getState().promisedOwner())) {
                // An owner that resumed from a snapshot may have written other entries at committed positions.
                replica.dropUnappliedEntries();
            } else if (diskAge == DiskAge.OLD) {
                replica.markStale();
            } else if (diskAge == DiskAge.UNKNOWN && !trustsMarker) {
                replica.markUnverified();
            }
        }
        raiseIncarnation(config, storage, identity == null ? 0 : identity.confirmedIncarnation(), previous);
    }

    private void raiseIncarnation(
            ClusterConfig config, NodeStorage storage, long diskIncarnation, Optional<NodeRecord> previous) {
        String nodeId = environment.nodeId();
        long incarnation = 1
                + Math.max(
                        diskIncarnation, previous.map(NodeRecord::incarnation).orElse(0L));
        var record =
                new NodeRecord(nodeId, environment.address(), environment.zone(), incarnation, -1, environment.cell());
        Consumer<MetadataStore.Outcome> handleOutcome = outcome -> {
            if (outcome == MetadataStore.Outcome.APPLIED) {
                readTable(MetadataTable.SHARDS, shards -> promiseEpochs(config, storage, record, shards));
            } else {
                context.scheduleRetry(
                        () -> readNodeRecord(latest -> raiseIncarnation(config, storage, diskIncarnation, latest)));
            }
        };
        storage.writeIdentity(new DiskIdentity(config.clusterId(), nodeId, incarnation, diskIncarnation));
        if (diskOld && Feature.DELEGATED_WITNESSES.isEnabledAt(config.featureLevel())) {
            storage.getDelegateStore().markOld(incarnation);
        }
        // If the incarnation were raised first, a crash could leave an unmarked disk that a later start trusts.
        storage.getGroupCommit()
                .runAfterSync(() -> environment
                        .metadata()
                        .compareAndSet(MetadataTable.NODES, nodeId, previous.orElse(null), record, handleOutcome));
    }

    private void promiseEpochs(
            ClusterConfig config,
            NodeStorage storage,
            NodeRecord nodeRecord,
            Map<String, Versioned<ShardRecord>> shards) {
        var shardRecords = new ArrayList<Versioned<ShardRecord>>();
        for (Replica replica : storage.getReplicas()) {
            Versioned<ShardRecord> versioned = shards.get(Integer.toString(replica.getShard()));
            if (versioned == null) {
                throw new IllegalStateException("The coordinators have no record of shard=%d, although shardCount=%d"
                        .formatted(replica.getShard(), config.shardCount()));
            }
            shardRecords.add(versioned);
            ShardRecord record = versioned.value();
            // No earlier start can have promised more than these epochs, whatever the disk has forgotten.
            replica.promiseEpoch(record.epoch(), record.owner());
            // At epoch 0 nothing was ever promised or acknowledged, so an empty replica is complete.
            if (replica.getState().promisedEpoch() == 0
                    && !replica.getState().needsCopy()
                    && record.replicas().contains(environment.nodeId())) {
                replica.markVerified();
            }
        }
        long incarnation = nodeRecord.incarnation();
        storage.writeIdentity(new DiskIdentity(config.clusterId(), environment.nodeId(), incarnation, incarnation));
        storage.getGroupCommit().runAfterSync(() -> {
            storage.getGroupCommit().enableCrashMarker(incarnation);
            if (!cancelled) {
                onRegistered.accept(
                        new Result(config, storage, nodeRecord, shardRecords, witnessRecords, trustedPosition));
            }
        });
    }

    private List<WitnessRecord.Report> listWitnessedReports() {
        return witnessRecords.values().stream()
                .flatMap(record -> record.value().observations().stream())
                .filter(observation -> context.isLocalNode(observation.nodeId()))
                .map(WitnessRecord.Observation::report)
                .toList();
    }

    private void readNodeRecord(Consumer<Optional<NodeRecord>> callback) {
        readTable(
                MetadataTable.NODES,
                nodes -> callback.accept(
                        Optional.ofNullable(nodes.get(environment.nodeId())).map(Versioned::value)));
    }

    private <T> void readTable(MetadataTable<T> table, Consumer<Map<String, Versioned<T>>> callback) {
        if (cancelled) {
            return;
        }
        environment.metadata().readTable(table, records -> {
            if (records.isEmpty()) {
                context.scheduleRetry(() -> readTable(table, callback));
            } else if (!cancelled) {
                callback.accept(records.get());
            }
        });
    }
}
