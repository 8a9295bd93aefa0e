package dev.lattice.cli.warmup;

import dev.lattice.cli.security.CredentialsCommand;
import dev.lattice.coordination.ClusterCreator;
import dev.lattice.gateway.auth.JwtVerifier;
import dev.lattice.gateway.netty.GatewayConfig;
import dev.lattice.gateway.netty.GatewayServer;
import dev.lattice.log.LogEnvironment;
import dev.lattice.log.LogNode;
import dev.lattice.log.LogSettings;
import dev.lattice.log.disk.FileBlobStore;
import dev.lattice.log.disk.MappedCrashMarker;
import dev.lattice.log.disk.SegmentJournal;
import dev.lattice.log.rocksdb.RocksDbStore;
import dev.lattice.runtime.netty.ClusterCredentials;
import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.NettyNetwork;
import dev.lattice.sequencer.SequencerNode;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.store.DocumentApplier;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.operator.OperatorCreationException;
import org.jspecify.annotations.Nullable;

/**
 * Sequencers and gateways inside this process, on free loopback ports. They share no state, coordinator or token secret
 * with a real cluster. They use the production adapters, because compiled code is specific to the classes that it saw.
 */
final class WarmupCluster implements AutoCloseable {
    static final String TOKEN_ISSUER = "warmup";

    private static final String HOST = "127.0.0.1";
    private static final int SHARD_COUNT = 64;
    private static final Duration START_TIMEOUT = Duration.ofSeconds(20);

    /** One of several sequencers has room for only some of its documents, so that loading is compiled too. */
    private static final SequencerSettings EVICTING_SETTINGS = SequencerSettings.DEFAULT.withCacheBytes(512 << 10);

    private final @Nullable ClusterCredentials credentials;
    private final MemoryMetadataStore.Tables tables = new MemoryMetadataStore.Tables();
    private final List<String> sequencerAddresses = new ArrayList<>();
    private final List<BooleanSupplier> readinessChecks = new ArrayList<>();

    /** The last one runs first, so that a store closes after the threads that use it have ended. */
    private final ArrayDeque<Runnable> closeTasks = new ArrayDeque<>();

    private @Nullable ClusterCredentials clientTls;

    WarmupCluster(@Nullable ClusterCredentials credentials) {
        this.credentials = credentials;
    }

    /** Starts a cluster of {@code sequencerCount} sequencers, with their files under {@code directory}. */
    void startSequencers(int sequencerCount, Path directory) throws IOException {
        for (int index = 0; index < sequencerCount; index++) {
            startSequencer(
                    "warmup-" + index,
                    directory.resolve(Integer.toString(index)),
                    index == 1 ? EVICTING_SETTINGS : SequencerSettings.DEFAULT);
        }
        try (var loop = new NettyEventLoop("warmup-creator")) {
            var result = new CompletableFuture<ClusterCreator.Result>();
            loop.execute(
                    () -> new ClusterCreator(loop, new MemoryMetadataStore(tables, loop), sequencerCount, SHARD_COUNT)
                            .createCluster(START_TIMEOUT, result::complete));
            if (result.join().status() != ClusterCreator.Status.CREATED) {
                throw new IllegalStateException("Cannot create the warm-up cluster: " + result.join());
            }
        }
    }

    /** Gives later gateways a certificate, which it writes to {@code directory}. */
    void enableClientTls(Path directory) throws IOException, GeneralSecurityException, OperatorCreationException {
        clientTls = CredentialsCommand.generateCredentials(
                directory, List.of(new GeneralName(GeneralName.iPAddress, HOST)));
    }

    /** Returns the authority that clients must trust, or null without TLS. */
    @Nullable
    Path findCaFile() {
        return clientTls == null ? null : clientTls.getAuthorityFile();
    }

    GatewayServer startGateway(String gatewayId, byte[] secret) {
        var config = GatewayConfig.builder(
                gatewayId,
                new InetSocketAddress(HOST, 0),
                sequencerAddresses,
                JwtVerifier.forSecret(secret, TOKEN_ISSUER, TOKEN_ISSUER),
                secret);
        if (credentials != null) {
            config.clusterCredentials(credentials);
        }
        if (clientTls != null) {
            config.tls(clientTls.getCertificateFile(), clientTls.getKeyFile());
        }
        GatewayServer gateway = GatewayServer.start(config.build(), createRegistry());
        closeTasks.push(gateway::close);
        readinessChecks.add(gateway::isReady);
        return gateway;
    }

    URI getUrl(GatewayServer gateway) {
        return URI.create((clientTls == null ? "http://" : "https://") + HOST + ":" + gateway.getPort());
    }

    void waitUntilReady() throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!readinessChecks.stream().allMatch(BooleanSupplier::getAsBoolean)) {
            if (System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
                throw new IllegalStateException("The warm-up cluster is not ready after timeout=" + START_TIMEOUT);
            }
            Thread.sleep(20);
        }
    }

    @Override
    public void close() {
        closeTasks.forEach(Runnable::run);
    }

    private void startSequencer(String nodeId, Path directory, SequencerSettings settings) throws IOException {
        var store = RocksDbStore.open(directory.resolve("store"));
        closeTasks.push(store::close);
        var journal = new SegmentJournal(directory.resolve("journal"));
        closeTasks.push(journal::close);
        var loop = new NettyEventLoop(nodeId);
        closeTasks.push(loop::close);
        var network = new NettyNetwork(loop, credentials);
        String address = HOST + ":" + network.bind(HOST, 0);
        sequencerAddresses.add(address);
        var environment = new LogEnvironment(
                nodeId,
                address,
                nodeId,
                "",
                loop,
                network,
                new MemoryMetadataStore(tables, loop),
                journal,
                store,
                new MappedCrashMarker(directory.resolve("marker")),
                loop.createExecutor("warmup-journal", 1),
                loop.createExecutor("warmup-apply", 1),
                loop.createExecutor("warmup-read", 2),
                createRegistry());
        // Applies and checkpoints run several times as often as in production, so that they are compiled in time.
        LogSettings defaults = LogSettings.DEFAULT;
        LogSettings logSettings = defaults.withCompaction(
                defaults.applyIntervalNanos() / 6,
                defaults.checkpointIntervalNanos() / 6,
                defaults.retentionNanos(),
                defaults.batchBytes());
        SequencerNode node = loop.callAndWait(() -> new SequencerNode(
                environment,
                new LogNode(environment, logSettings, new DocumentApplier()),
                new FileBlobStore(directory.resolve("revocations")),
                settings));
        loop.execute(node::start);
        readinessChecks.add(() -> loop.callAndWait(node::isReady));
    }

    private static MeterRegistry createRegistry() {
        return new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    }
}
