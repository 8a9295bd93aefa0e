package dev.lattice.archive.cluster;

import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.RestoreRecord;
import dev.lattice.protocol.cluster.RevocationBucket;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.runtime.MetadataStore.Versioned;
import dev.lattice.runtime.Network;
import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.NettyNetwork;
import dev.lattice.sequencer.admin.AdminRequest;
import dev.lattice.sequencer.admin.LogAnswer;
import dev.lattice.sequencer.admin.LogPage;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reaches the shards of a live cluster: throttled, and across failovers. It keeps working while the coordinators are down. */
public final class ClusterAccess implements ClusterSource, AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    private final ShardTaskRunner tasks;
    private final ClusterAdmin admin;
    private final NettyEventLoop loop = new NettyEventLoop("transfer");
    private final Network network;
    private final Map<MetadataTable<?>, Map<String, Object>> watchedTables = new ConcurrentHashMap<>();
    private final Map<String, SequencerConnection> idleLogConnections = new ConcurrentHashMap<>();
    private final Map<String, SequencerConnection> latestLogConnections = new ConcurrentHashMap<>();

    public ClusterAccess(Ensemble ensemble, TransferSettings settings) {
        this.tasks = new ShardTaskRunner(settings);
        this.admin = new ClusterAdmin(ensemble);
        this.network = new NettyNetwork(loop, ensemble.credentials());
    }

    /** Must precede all other calls. It binds the links to this cluster, so that a sequencer of another one refuses them. */
    public ClusterConfig joinCluster() {
        ClusterConfig config = admin.readConfig();
        network.getClusterIdentity().tryBind(config.clusterId());
        List.of(
                        MetadataTable.CLUSTER,
                        MetadataTable.SHARDS,
                        MetadataTable.NODES,
                        MetadataTable.RESTORES,
                        MetadataTable.REVOCATIONS)
                .forEach(this::watchTable);
        return config;
    }

    public ClusterAdmin getAdmin() {
        return admin;
    }

    public ShardTaskRunner getTasks() {
        return tasks;
    }

    @Override
    public ClusterConfig getConfig() {
        return findRecord(MetadataTable.CLUSTER, ClusterConfig.KEY).orElseThrow();
    }

    @Override
    public boolean isRestoreIncomplete() {
        return findRecord(MetadataTable.RESTORES, RestoreRecord.KEY)
                .filter(RestoreRecord::incomplete)
                .isPresent();
    }

    @Override
    public List<StoredRevocation> listRevocations() {
        return IntStream.range(0, RevocationBucket.BUCKET_COUNT)
                .mapToObj(bucket -> findRecord(MetadataTable.REVOCATIONS, Integer.toString(bucket)))
                .flatMap(Optional::stream)
                .flatMap(bucket -> bucket.revocations().stream())
                .map(stored -> StoredRevocation.fromRevocation(stored.toRevocation(), stored.requester()))
                .toList();
    }

    @Override
    public String getOwner(int shard) {
        return getRecord(shard).owner();
    }

    @Override
    public List<Long> readRecoveryEpochs() {
        return admin.readTable(MetadataTable.SHARDS).values().stream()
                .map(Versioned::value)
                .sorted(Comparator.comparingInt(ShardRecord::shard))
                .map(ShardRecord::recoveryEpoch)
                .toList();
    }

    @Override
    public LogAnswer readLog(String nodeId, AdminRequest.FollowLog request) throws InterruptedException {
        SequencerConnection connection = Objects.requireNonNullElseGet(
                idleLogConnections.remove(nodeId), () -> new SequencerConnection(loop, network, getNode(nodeId)));
        latestLogConnections.put(nodeId, connection);
        SequencerConnection unusedConnection = connection;
        try {
            LogAnswer answer = LogAnswer.readFrom(connection.sendRequest(request));
            unusedConnection = idleLogConnections.put(nodeId, connection);
            return answer;
        } finally {
            if (unusedConnection != null) {
                unusedConnection.close();
            }
        }
    }

    @Override
    public boolean isReceivingLog(String nodeId) {
        SequencerConnection connection = latestLogConnections.get(nodeId);
        return connection != null && connection.isReceiving();
    }

    @Override
    public List<String> listReplicas(int shard) {
        ShardRecord record = getRecord(shard);
        return Stream.concat(record.replicas().stream(), record.nextReplicas().stream())
                .distinct()
                .toList();
    }

    @Override
    public Optional<LogPage> readRetainedLog(String nodeId, AdminRequest.LogCursor cursor, int maxBytes)
            throws InterruptedException {
        try (var connection = new SequencerConnection(loop, network, getNode(nodeId))) {
            return new ReplicaReader(connection, cursor.shard(), 0).readLogPage(cursor, maxBytes);
        }
    }

    @Override
    public ShardRead readShard(int shard, long minIndex, ValueSink sink) throws IOException, InterruptedException {
        var reader = new ShardReader(this, shard, minIndex);
        return retryTask(unused -> {
                    sink.startAttempt();
                    return reader.readValues(sink);
                })
                .processShard(shard);
    }

    public SequencerConnection connectToNode(String nodeId) {
        return new SequencerConnection(loop, network, getNode(nodeId), tasks.getThrottle());
    }

    ShardRecord getRecord(int shard) {
        return findRecord(MetadataTable.SHARDS, Integer.toString(shard)).orElseThrow();
    }

    /** Returns, for each shard, an index that covers every edit that was acknowledged before this call. */
    public List<Long> readCommitIndexes() throws IOException, InterruptedException {
        return tasks.processShards("Reading positions", getConfig().shardCount(), retryTask(this::readCommitIndex));
    }

    /**
     * Like {@link #readCommitIndexes}, but returns no index for an unserved shard. After the first timeout, each remaining
     * shard gets one attempt.
     */
    public List<OptionalLong> readServedCommitIndexes() throws IOException, InterruptedException {
        var hasTimedOut = new AtomicBoolean();
        return tasks.processShards("Reading positions", getConfig().shardCount(), shard -> {
            Duration timeout =
                    hasTimedOut.get() ? Duration.ZERO : tasks.getSettings().retryTimeout();
            try {
                return OptionalLong.of(retryTask(this::readCommitIndex, timeout).processShard(shard));
            } catch (RetryTimeoutException failure) {
                hasTimedOut.set(true);
                return OptionalLong.empty();
            }
        });
    }

    /** Waits until the owners have applied what is committed, and returns one document of each shard that has any. */
    public List<String> readFirstDocumentIds(String activity) throws IOException, InterruptedException {
        List<Long> commitIndexes = readCommitIndexes();
        List<Optional<String>> documentIds = tasks.processShards(activity, commitIndexes.size(), retryTask(shard -> {
            try (SequencerConnection owner = connectToNode(getOwner(shard))) {
                return new ReplicaReader(owner, shard, commitIndexes.get(shard)).readFirstDocumentId();
            }
        }));
        return documentIds.stream().flatMap(Optional::stream).toList();
    }

    /** Returns a task that repeats {@code task} after each {@link RetryableException}, until the retry timeout. */
    public <T> ShardTask<T> retryTask(ShardTask<T> task) {
        return retryTask(task, tasks.getSettings().retryTimeout());
    }

    /** Only failed requests and the delays after them count toward {@code timeout}, however long the transfers take. */
    static <T> ShardTask<T> retryTask(ShardTask<T> task, Duration timeout) {
        return shard -> {
            Duration waitTime = Duration.ZERO;
            while (true) {
                try {
                    return task.processShard(shard);
                } catch (RetryableException failure) {
                    waitTime = failure.hasProgressed() ? Duration.ZERO : waitTime.plus(failure.getWaitTime());
                    if (waitTime.compareTo(timeout) >= 0) {
                        throw new RetryTimeoutException(shard, failure);
                    }
                    Thread.sleep(RETRY_DELAY.toMillis());
                    waitTime = waitTime.plus(RETRY_DELAY);
                }
            }
        };
    }

    @Override
    public void close() {
        admin.close();
        loop.close();
    }

    private long readCommitIndex(int shard) throws InterruptedException {
        try (SequencerConnection owner = connectToNode(getOwner(shard))) {
            return owner.sendRequest(new AdminRequest.ReadCommitIndex(shard)).readVarint();
        }
    }

    private NodeRecord getNode(String nodeId) {
        return findRecord(MetadataTable.NODES, nodeId)
                .orElseThrow(() -> new RetryableException("The shard has no owner"));
    }

    private <T> void watchTable(MetadataTable<T> table) {
        if (!watchedTables.containsKey(table)) {
            Map<String, Object> records = new ConcurrentHashMap<>();
            admin.readTable(table).forEach((key, stored) -> records.put(key, stored.value()));
            admin.watchTable(table, (key, stored) -> records.put(key, stored.value()));
            watchedTables.put(table, records);
        }
    }

    private <T> Optional<T> findRecord(MetadataTable<T> table, String key) {
        return Optional.ofNullable(Objects.requireNonNull(watchedTables.get(table), "joinCluster was not called")
                        .get(key))
                .map(table.recordType()::cast);
    }
}
