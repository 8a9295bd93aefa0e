package dev.lattice.cli.backup;

import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.runtime.MetadataStore.Versioned;
import dev.lattice.runtime.Network;
import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.NettyNetwork;
import dev.lattice.sequencer.admin.AdminRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a task for each shard of a live cluster: in parallel, throttled, across failovers, and with progress shown. */
final class ClusterAccess implements AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);
    static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);
    private static final double MEBIBYTE = 1 << 20;

    /** Blocking work on one shard. */
    interface ShardTask<T> {
        T processShard(int shard) throws IOException, InterruptedException;
    }

    /** A task has failed for the whole retry timeout. */
    static final class RetryTimeoutException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        RetryTimeoutException(int shard, RetryableException cause) {
            super("Giving up on shard=" + shard + ". " + cause.getMessage(), cause);
        }
    }

    private record Topology(
            Map<String, Versioned<ShardRecord>> shards, Map<String, Versioned<NodeRecord>> nodes, long readNanos) {}

    private final TransferOptions options;
    private final ClusterAdmin admin;
    private final NettyEventLoop loop = new NettyEventLoop("transfer");
    private final Network network;
    private final Throttle throttle;
    private final LongAdder documentCount = new LongAdder();
    private @Nullable Topology topology;

    ClusterAccess(TransferOptions options) throws IOException {
        if (!(options.maxMebibytesPerSecond > 0) || options.threadCount < 1) {
            throw new IllegalArgumentException("--max-rate=%s and --threads=%d must be positive"
                    .formatted(options.maxMebibytesPerSecond, options.threadCount));
        }
        Ensemble ensemble = options.cluster.loadEnsemble();
        this.options = options;
        this.admin = new ClusterAdmin(ensemble);
        this.network = new NettyNetwork(loop, ensemble.credentials());
        this.throttle = new Throttle(options.maxMebibytesPerSecond * MEBIBYTE);
    }

    ClusterAdmin getAdmin() {
        return admin;
    }

    /** Also binds the links to this cluster, so that a sequencer of another one refuses them. */
    ClusterConfig readConfig() {
        ClusterConfig config = admin.readConfig();
        network.getClusterIdentity().tryBind(config.clusterId());
        return config;
    }

    /** Returns whether a restore is running or was interrupted, so that documents may be missing. */
    boolean isRestoreIncomplete() {
        return admin.readTable(MetadataTable.RESTORES).values().stream()
                .anyMatch(restore -> restore.value().incomplete());
    }

    SequencerConnection connectToOwner(int shard) {
        return connectToNode(getRecord(shard).owner());
    }

    SequencerConnection connectToNode(String nodeId) {
        Versioned<NodeRecord> node = getTopology().nodes().get(nodeId);
        if (node == null) {
            throw new RetryableException("The shard has no owner");
        }
        return new SequencerConnection(loop, network, node.value(), throttle);
    }

    ShardRecord getRecord(int shard) {
        return Objects.requireNonNull(getTopology().shards().get(Integer.toString(shard)))
                .value();
    }

    /** Returns, for each shard, an index that covers every edit that was acknowledged before this call. */
    List<Long> readCommitIndexes(int shardCount) throws InterruptedException {
        return processShards("Reading positions", shardCount, retryTask(this::readCommitIndex));
    }

    /**
     * Like {@link #readCommitIndexes}, but returns no index for an unserved shard. After the first timeout, each remaining
     * shard gets one attempt.
     */
    List<OptionalLong> readServedCommitIndexes(int shardCount) throws InterruptedException {
        var hasTimedOut = new AtomicBoolean();
        return processShards("Reading positions", shardCount, shard -> {
            try {
                return OptionalLong.of(
                        retryTask(this::readCommitIndex, hasTimedOut.get() ? Duration.ZERO : options.retryTimeout)
                                .processShard(shard));
            } catch (RetryTimeoutException timeout) {
                hasTimedOut.set(true);
                return OptionalLong.empty();
            }
        });
    }

    private long readCommitIndex(int shard) throws InterruptedException {
        try (SequencerConnection owner = connectToOwner(shard)) {
            return owner.sendRequest(new AdminRequest.ReadCommitIndex(shard)).readVarint();
        }
    }

    /** Counts a document in the progress line. */
    void countDocument() {
        documentCount.increment();
    }

    /** Returns a task that repeats {@code task} after each {@link RetryableException}, until the retry timeout. */
    <T> ShardTask<T> retryTask(ShardTask<T> task) {
        return retryTask(task, options.retryTimeout);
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

    /** Returns the results in shard order, or throws the first failure. */
    <T> List<T> processShards(String activity, int shardCount, ShardTask<T> task) throws InterruptedException {
        documentCount.reset();
        ExecutorService executor = Executors.newFixedThreadPool(options.threadCount);
        try {
            var completions = new ExecutorCompletionService<Map.Entry<Integer, T>>(executor);
            IntStream.range(0, shardCount).forEach(shard -> {
                var unused = completions.submit(() -> Map.entry(shard, task.processShard(shard)));
            });
            Map<Integer, T> results = new TreeMap<>();
            long nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
            while (results.size() < shardCount) {
                var completion = completions.poll(nextProgressNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                if (completion != null) {
                    results.put(completion.get().getKey(), completion.get().getValue());
                } else {
                    nextProgressNanos += PROGRESS_INTERVAL.toNanos();
                    System.err.printf(
                            Locale.ROOT,
                            "%s: %d of %d shards, %d documents, %.1f MiB transferred%n",
                            activity,
                            results.size(),
                            shardCount,
                            documentCount.sum(),
                            throttle.getTotalBytes() / MEBIBYTE);
                }
            }
            return List.copyOf(results.values());
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof RuntimeException failure
                    ? failure
                    : new IllegalStateException(exception.getMessage(), exception);
        } finally {
            executor.shutdownNow();
            executor.awaitTermination(1, TimeUnit.MINUTES);
        }
    }

    @Override
    public void close() {
        admin.close();
        loop.close();
    }

    private synchronized Topology getTopology() {
        if (topology == null || System.nanoTime() - topology.readNanos() > TimeUnit.SECONDS.toNanos(1)) {
            topology = new Topology(
                    admin.readTable(MetadataTable.SHARDS), admin.readTable(MetadataTable.NODES), System.nanoTime());
        }
        return topology;
    }
}
