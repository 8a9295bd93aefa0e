package dev.lattice.log.benchmark;

import dev.lattice.log.LogEnvironment;
import dev.lattice.log.LogNode;
import dev.lattice.log.LogSettings;
import dev.lattice.log.disk.MappedCrashMarker;
import dev.lattice.log.disk.SegmentJournal;
import dev.lattice.log.rocksdb.RocksDbStore;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ShardPlan;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.NettyNetwork;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Runs three logs in one JVM, over loopback sockets and real fsyncs, with an applier that does nothing. Arguments: an
 * empty data directory, appends per second, and the flush interval in microseconds.
 */
public final class AppendBenchmark {
    private static final int SHARD_COUNT = 256;
    private static final List<String> NODE_IDS = List.of("node-0", "node-1", "node-2");
    private static final Duration PHASE = Duration.ofSeconds(12);

    private record Node(EventLoop loop, AppendLoad load) {}

    private AppendBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        long appendsPerSecond = Long.parseLong(arguments[1]);
        LogSettings settings =
                LogSettings.DEFAULT.withFlushInterval(TimeUnit.MICROSECONDS.toNanos(Long.parseLong(arguments[2])));
        MemoryMetadata metadata = createCluster();
        var nodes = new ArrayList<Node>();
        for (String nodeId : NODE_IDS) {
            nodes.add(startNode(nodeId, Path.of(arguments[0], nodeId), metadata, settings));
        }
        Thread.sleep(3000);
        nodes.forEach(node -> node.loop().execute(() -> node.load().startLoad(appendsPerSecond / nodes.size())));
        measurePhase("warm-up", nodes);
        measurePhase("result", nodes);
        System.exit(0);
    }

    private static void measurePhase(String name, List<Node> nodes) throws InterruptedException {
        Duration startCpu = getProcessCpu();
        Thread.sleep(PHASE.toMillis());
        double cpuSeconds = getProcessCpu().minus(startCpu).toMillis() / 1e3;
        long[] latencies = nodes.stream()
                .flatMapToLong(node -> CompletableFuture.supplyAsync(node.load()::takeLatencies, node.loop()::execute)
                        .join())
                .sorted()
                .toArray();
        System.out.printf(
                "%s: %d appends/s, p50 %.1f ms, p99 %.1f ms, %.2f cores, %.1f CPU s per million appends%n",
                name,
                latencies.length / PHASE.toSeconds(),
                latencies[latencies.length / 2] / 1e6,
                latencies[(int) (latencies.length * 0.99)] / 1e6,
                cpuSeconds / PHASE.toSeconds(),
                cpuSeconds * 1e6 / latencies.length);
    }

    private static Duration getProcessCpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static MemoryMetadata createCluster() {
        var metadata = new MemoryMetadata();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            String key = Integer.toString(shard);
            metadata.createRecord(MetadataTable.SHARDS, key, new ShardRecord(shard, 0, "", NODE_IDS, List.of(), 0));
            metadata.createRecord(
                    MetadataTable.PLANS, key, new ShardPlan(shard, NODE_IDS.get(shard % NODE_IDS.size()), NODE_IDS));
        }
        metadata.createRecord(MetadataTable.CLUSTER, ClusterConfig.KEY, new ClusterConfig(1, SHARD_COUNT));
        return metadata;
    }

    private static Node startNode(String nodeId, Path directory, MemoryMetadata metadata, LogSettings settings)
            throws IOException {
        Files.createDirectories(directory);
        var loop = new NettyEventLoop(nodeId);
        var network = new NettyNetwork(loop, null);
        var environment = new LogEnvironment(
                nodeId,
                "127.0.0.1:" + network.bind("127.0.0.1", 0),
                nodeId,
                "",
                loop,
                network,
                metadata.attachLoop(loop),
                new SegmentJournal(directory.resolve("journal")),
                RocksDbStore.open(directory.resolve("store")),
                new MappedCrashMarker(directory.resolve("marker")),
                loop.createExecutor("journal", 1),
                loop.createExecutor("apply", 1),
                loop.createExecutor("read", 1),
                new SimpleMeterRegistry());
        var log = new LogNode(environment, settings, (shard, entries, store, batch) -> {});
        var load = new AppendLoad(loop, log);
        loop.execute(() -> log.start(load));
        return new Node(loop, load);
    }
}
