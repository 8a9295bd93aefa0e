package dev.lattice.gateway.netty;

import dev.lattice.gateway.GatewayCore;
import dev.lattice.gateway.GatewayEnvironment;
import dev.lattice.gateway.common.GatewayMetrics;
import dev.lattice.gateway.http.ConversionQueues;
import dev.lattice.gateway.http.HttpApi;
import dev.lattice.gateway.stream.UploadStore;
import dev.lattice.runtime.BackgroundExecutor;
import dev.lattice.runtime.ClusterIdentity;
import dev.lattice.runtime.budget.FairQueue;
import dev.lattice.runtime.budget.MemoryBudget;
import dev.lattice.runtime.budget.TaskQueue;
import dev.lattice.runtime.netty.Certificates;
import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.NettyNetwork;
import dev.lattice.runtime.netty.NettyTransport;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.socket.ServerSocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A gateway on real sockets: one port, and an independent {@link GatewayCore} on each event loop. */
public final class GatewayServer implements AutoCloseable {

    private static final long READINESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long KEY_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MASK_THREAD_COUNT = 2;
    private static final int TOKEN_THREAD_COUNT = 2;

    private final GatewayConfig config;
    private final List<Worker> workers = new CopyOnWriteArrayList<>();
    private final Set<GatewayCore> readyCores = ConcurrentHashMap.newKeySet();
    private final ServerSocketChannel serverChannel;
    private final @Nullable ClientTls tls;
    private final @Nullable TlsHandshakes handshakes;
    private final ConnectionLimit connectionLimit;
    private volatile boolean hasTokenKeys;
    private volatile boolean stopping;

    private GatewayServer(GatewayConfig config, ConnectionLimit connectionLimit) {
        this.connectionLimit = connectionLimit;
        this.config = config;
        tls = config.tls() == null ? null : new ClientTls(config.tls());
        handshakes = tls == null ? null : new TlsHandshakes(tls, config.eventLoopCount());
        serverChannel = new ReflectiveChannelFactory<>(NettyTransport.getServerChannelClass()).newChannel();
    }

    /** Returns once the port is bound. The links to sequencers open in the background. */
    public static GatewayServer start(GatewayConfig config, MeterRegistry registry) {
        return start(config, registry, ConnectionLimit.createForProcess());
    }

    static GatewayServer start(GatewayConfig config, MeterRegistry registry, ConnectionLimit connectionLimit) {
        var origins = new OriginPolicy(config.gatewayUrls(), config.allowedOrigins());
        var server = new GatewayServer(config, connectionLimit);
        try {
            server.startWorkers(origins, registry);
            server.bindPort();
        } catch (RuntimeException exception) {
            server.close();
            throw exception;
        }
        return server;
    }

    public int getPort() {
        return serverChannel.localAddress().getPort();
    }

    public boolean isReady() {
        return !stopping
                && hasTokenKeys
                && (tls == null || !tls.isExpired())
                && connectionLimit.hasHeadroom()
                && readyCores.size() == config.eventLoopCount();
    }

    /** Moves the clients to other gateways, finishes HTTP requests, and stops. Blocks until then. */
    public void drainAndStop() {
        stopping = true;
        // The client of an HTTP stream may need a new connection for any message.
        workers.get(0).httpStreams().runWhenEmpty(serverChannel::close);
        runOnWorkers(
                (worker, onDone) -> worker.core().drain(config.drainDuration().toNanos(), onDone));
        serverChannel.close().awaitUninterruptibly();
        runOnWorkers((worker, onDone) -> worker.api().runWhenIdle(onDone));
        close();
    }

    /** Starts {@code task} on each worker's loop, and blocks until each has run its callback. */
    private void runOnWorkers(BiConsumer<Worker, Runnable> task) {
        var completions = new ArrayList<CompletableFuture<?>>();
        for (Worker worker : workers) {
            var completion = new CompletableFuture<Boolean>();
            completions.add(completion);
            worker.loop().execute(() -> task.accept(worker, () -> completion.complete(true)));
        }
        completions.forEach(CompletableFuture::join);
    }

    /** Stops at once, and drops every connection. */
    @Override
    public void close() {
        stopping = true;
        // Channels pass from the acceptor through the handshakes to the workers, so each stage stops before the next.
        if (serverChannel.isRegistered() && serverChannel.isOpen()) {
            serverChannel.close().awaitUninterruptibly();
        }
        if (handshakes != null) {
            handshakes.close();
        }
        workers.forEach(worker -> worker.loop().close());
    }

    private void startWorkers(OriginPolicy origins, MeterRegistry registry) {
        var metrics = new GatewayMetrics(registry);
        var httpStreams = new HttpStreams(config.settings().identity().gatewayId(), registry);
        // The rest is for connections, cached entries and one large conversion.
        var budget = new MemoryBudget(Runtime.getRuntime().maxMemory() / 8 * 3);
        Gauge.builder("lattice.gateway.budget.bytes", budget::getUsedBytes)
                .description("Memory that users' requests have reserved")
                .register(registry);
        var uploads = new UploadStore(budget);
        var clusterIdentity = new ClusterIdentity();
        var conversionPermits = new ConversionQueues.Permits();
        var maskPermits = new FairQueue(MASK_THREAD_COUNT, 1);
        var resources = new PublicResources(
                config.settings().identity().gatewayId(),
                this::isReady,
                config.metricsSupplier(),
                new EditorFiles(
                        origins.getConnectSources(), OriginPolicy.formatFrameAncestors(config.frameAncestors())));
        for (int index = 0; index < config.eventLoopCount(); index++) {
            var loop = new NettyEventLoop("gateway-" + index);
            // Separate threads, so that a slow identity provider and a large document do not delay each other.
            BackgroundExecutor tokenExecutor = loop.createExecutor("gateway-tokens-" + index, TOKEN_THREAD_COUNT);
            ConversionQueues conversions = conversionPermits.createQueues(
                    loop, loop.createExecutor("gateway-json-" + index, ConversionQueues.THREAD_COUNT));
            var core = new GatewayCore(
                    new GatewayEnvironment(
                            loop,
                            new NettyNetwork(loop, config.clusterCredentials(), clusterIdentity),
                            tokenExecutor,
                            new TaskQueue(
                                    loop,
                                    loop.createExecutor("gateway-masks-" + index, MASK_THREAD_COUNT),
                                    maskPermits),
                            metrics,
                            budget,
                            uploads),
                    config.settings());
            loop.setPollInterval(() -> core.getHealth().getBatchDelay().getPollIntervalNanos(loop.getNanoTime()));
            var worker = new Worker(
                    loop,
                    core,
                    new HttpApi(core, conversions),
                    conversions,
                    new FrameBuffer(),
                    budget,
                    httpStreams,
                    origins,
                    resources,
                    metrics,
                    config.exchangeTimeout());
            workers.add(worker);
            if (index == 0) {
                checkTokenKeys(loop, tokenExecutor);
                if (tls != null) {
                    Certificates.registerExpiryGauge(registry, "client", tls::getExpiry);
                    reloadCertificate(tls, loop, loop.createExecutor("gateway-certificate", 1));
                }
            }
            loop.execute(() -> {
                core.start();
                publishReadiness(worker);
            });
        }
    }

    /** Also loads the keys before the first token needs them. */
    private void checkTokenKeys(NettyEventLoop loop, BackgroundExecutor executor) {
        executor.submit(
                config.settings().tokenVerifier()::hasKeys,
                hasKeys -> {
                    hasTokenKeys = hasKeys;
                    loop.schedule(KEY_CHECK_INTERVAL_NANOS, () -> checkTokenKeys(loop, executor));
                },
                NettyEventLoop::reportUncaughtException);
    }

    private static void reloadCertificate(ClientTls tls, NettyEventLoop loop, BackgroundExecutor executor) {
        executor.submit(
                () -> {
                    tls.reloadFiles();
                    return true;
                },
                unused -> loop.schedule(KEY_CHECK_INTERVAL_NANOS, () -> reloadCertificate(tls, loop, executor)),
                NettyEventLoop::reportUncaughtException);
    }

    private void publishReadiness(Worker worker) {
        if (worker.core().isReady()) {
            readyCores.add(worker.core());
        } else {
            readyCores.remove(worker.core());
        }
        worker.loop().schedule(READINESS_INTERVAL_NANOS, () -> publishReadiness(worker));
    }

    private void bindPort() {
        serverChannel.pipeline().addLast(new ConnectionAcceptor(List.copyOf(workers), handshakes, connectionLimit));
        workers.get(0).loop().getNettyLoop().register(serverChannel).syncUninterruptibly();
        ChannelFuture binding = serverChannel.bind(config.bindAddress()).awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IllegalStateException(
                    "Cannot listen on " + config.bindAddress() + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
    }
}
