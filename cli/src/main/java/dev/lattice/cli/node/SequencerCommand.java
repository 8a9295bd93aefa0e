package dev.lattice.cli.node;

import dev.lattice.cli.warmup.JitWarmup;
import dev.lattice.cli.warmup.OutageDetector;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.coordination.zookeeper.ZooKeeperMetadataStore;
import dev.lattice.log.LogEnvironment;
import dev.lattice.log.LogNode;
import dev.lattice.log.LogSettings;
import dev.lattice.runtime.WakeupBudget;
import dev.lattice.runtime.netty.ClusterCredentials;
import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.NettyNetwork;
import dev.lattice.sequencer.SequencerNode;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.DocumentApplier;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "sequencer",
        description = "Runs one sequencer: it stores replicas and orders the edits of the shards that it owns.")
public final class SequencerCommand implements Callable<Integer> {
    private static final Logger LOGGER = LoggerFactory.getLogger(SequencerCommand.class);
    private static final int STOP_TIMEOUT_SECONDS = 15;
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int WARMUP_SEQUENCER_COUNT = 3;

    @Mixin
    private NodeOptions options;

    @Mixin
    private JitWarmup warmup;

    @Option(names = "--id", required = true, description = "The node's permanent name.")
    private String nodeId;

    @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "Where the replicas are stored.")
    private Path dataDirectory;

    @Option(names = "--coordinators", required = true, paramLabel = "HOST:PORT,...", description = "Every coordinator.")
    private String coordinators;

    @Option(names = "--port", defaultValue = "7100", description = "The port of cluster links.")
    private int port;

    @Option(
            names = "--advertise",
            paramLabel = "HOST",
            description = "The host name at which other nodes reach this one. Default: --bind.")
    private @Nullable String advertisedHost;

    @Mixin
    private CellOption cell;

    @Option(names = "--zone", description = "The failure domain. Default: the advertised host.")
    private @Nullable String zone;

    @Option(
            names = "--flush-interval",
            paramLabel = "DURATION",
            defaultValue = "2ms",
            description =
                    "The least time between two group commits. A longer one sends fewer packets to replicas and gateways.")
    private Duration flushInterval = Duration.ZERO;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterCredentials credentials = options.loadCredentials();
        String host = Objects.requireNonNullElse(advertisedHost, options.bindHost);
        if (InetAddress.getByName(host).isAnyLocalAddress()) {
            throw new IllegalArgumentException(
                    "--bind " + host + " needs --advertise with a host name that other nodes can reach");
        }
        var process = new NodeProcess(options);
        Ensemble ensemble = Ensemble.parse(coordinators, credentials);
        SequencerDisk.loadCompressionLibrary(dataDirectory);
        warmup.runWarmup(
                new JitWarmup.Topology(WARMUP_SEQUENCER_COUNT, credentials, false),
                dataDirectory,
                () -> OutageDetector.createForSequencer(nodeId, SequencerDisk.exists(dataDirectory), ensemble));
        var loop = new NettyEventLoop("sequencer");
        var network = new NettyNetwork(loop, credentials);
        var metadata = new ZooKeeperMetadataStore(ensemble, loop, network.getClusterIdentity());
        var disk = SequencerDisk.open(dataDirectory);
        if (zone != null && zone.isBlank()) {
            throw new IllegalArgumentException("--zone must not be empty");
        }
        var environment = new LogEnvironment(
                nodeId,
                host + ":" + port,
                Objects.requireNonNullElse(zone, host),
                cell.getName(),
                loop,
                network,
                metadata,
                disk.journal,
                disk.store,
                disk.crashMarker,
                loop.createExecutor("journal", 1),
                loop.createExecutor("apply", 1),
                loop.createExecutor("read", TaskClass.READ_THREAD_COUNT),
                process.getMetrics());
        SequencerNode node = loop.callAndWait(() -> new SequencerNode(
                environment,
                new LogNode(
                        environment,
                        LogSettings.DEFAULT.withFlushInterval(flushInterval.toNanos()),
                        new DocumentApplier()),
                disk.revocationFiles,
                SequencerSettings.DEFAULT
                        .withCacheBytes(Runtime.getRuntime().maxMemory() * 3 / 8)
                        .withCoreCount(Runtime.getRuntime().availableProcessors())));
        network.bind(options.bindHost, port);
        var wakeups = new WakeupBudget(POLL_INTERVAL_NANOS);
        loop.setPollInterval(() -> wakeups.chargePoll(loop.getNanoTime()));
        loop.execute(node::start);
        process.runUntilSignal(() -> loop.callAndWait(node::findUnreadyReason), () -> {
            var stopped = new CountDownLatch(1);
            loop.execute(() -> node.stop(stopped::countDown));
            if (!stopped.await(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                LOGGER.warn(
                        "The handover did not finish within {} s; the next start recovers as after a crash",
                        STOP_TIMEOUT_SECONDS);
            }
        });
        return 0;
    }
}
