package dev.lattice.cli.warmup;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import dev.lattice.cli.bench.TargetOptions;
import dev.lattice.gateway.auth.AuditLog;
import dev.lattice.gateway.auth.TokenIssuer;
import dev.lattice.gateway.netty.GatewayServer;
import dev.lattice.loadgen.generator.LoadGenerator;
import dev.lattice.loadgen.http.GatewayApi;
import dev.lattice.loadgen.http.Preloader;
import dev.lattice.loadgen.http.Target;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.workload.RunPlan;
import dev.lattice.loadgen.workload.Workload;
import dev.lattice.loadgen.workload.WorkloadBuilder;
import dev.lattice.runtime.netty.ClusterCredentials;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.management.JMException;
import javax.management.ObjectName;
import org.bouncycastle.operator.OperatorCreationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/**
 * Types into a {@link WarmupCluster} before a process uses the real one, so that the JVM compiles the edit path while no
 * user waits for it. See journal/jit-warmup.md.
 */
public final class JitWarmup {
    private static final Logger LOGGER = LoggerFactory.getLogger(JitWarmup.class);
    private static final int SECRET_BYTES = 32;
    private static final int PRELOAD_CONCURRENCY = 4;
    private static final Duration MAX_DEFAULT_DURATION = Duration.ofSeconds(15);
    private static final long CHECK_INTERVAL_MILLIS = 500;

    /** The default duration ends after a check interval in which the compilers have worked for less than this. */
    private static final long IDLE_COMPILATION_MILLIS = 50;

    /** How long the start waits for the first check, so that a node that is awaited does not set up a warm-up at all. */
    private static final long FIRST_CHECK_TIMEOUT_SECONDS = 2;

    @Option(
            names = "--jit-warmup",
            paramLabel = "DURATION",
            description = "How long to run synthetic edits first, so that this process starts at full speed. "
                    + "Default: until they are compiled, for up to 15s; an outage ends a node's warm-up.")
    private @Nullable Duration requestedDuration;

    private final CountDownLatch cancellation = new CountDownLatch(1);

    /**
     * The code paths to compile.
     *
     * @param credentials for mutual TLS between nodes, or null for none
     */
    public record Topology(int sequencerCount, @Nullable ClusterCredentials credentials, boolean hasClientTls) {}

    /** Returns the arguments that give another process this option's value. */
    public List<String> listArguments() {
        return requestedDuration == null ? List.of() : List.of("--jit-warmup=" + requestedDuration.toMillis() + "ms");
    }

    /** Warms up a load generator of {@code target}, without warming up that cluster. */
    public void runGeneratorWarmup(Target target) throws InterruptedException {
        boolean hasClientTls = target.gatewayUrls().get(0).getScheme().equals("https");
        runWarmup(new Topology(1, null, hasClientTls), Path.of(System.getProperty("java.io.tmpdir")), null);
    }

    /**
     * Runs the warm-up, if one is due. A failure is logged, and the process then starts cold.
     *
     * @param parentDirectory where the warm-up keeps its files until it ends
     * @param createDetector used only for the default duration; null if no user can wait for this process
     * @return whether a warm-up ran to its end
     */
    public boolean runWarmup(Topology topology, Path parentDirectory, @Nullable Supplier<OutageDetector> createDetector)
            throws InterruptedException {
        WarmupDirectory.deleteAbandoned(parentDirectory);
        Duration duration = Objects.requireNonNullElse(requestedDuration, MAX_DEFAULT_DURATION);
        if (duration.isZero()) {
            return false;
        }
        var ended = new CountDownLatch(1);
        var cleanupHook = new Thread(() -> cancelAndWait(ended), "warmup-cleanup");
        Runtime.getRuntime().addShutdownHook(cleanupHook);
        try {
            if (requestedDuration == null && createDetector != null) {
                startOutageChecks(createDetector);
            }
            boolean completed = !isCancelled() && runIsolated(duration, topology, parentDirectory);
            LOGGER.info(completed ? "The warm-up has ended" : "Starting without a complete warm-up");
            return completed;
        } finally {
            cancellation.countDown();
            ended.countDown();
            // After SIGTERM this throws, so the node does not start while the process exits.
            Runtime.getRuntime().removeShutdownHook(cleanupHook);
        }
    }

    private void cancelAndWait(CountDownLatch ended) {
        cancellation.countDown();
        try {
            ended.await();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private void startOutageChecks(Supplier<OutageDetector> createDetector) throws InterruptedException {
        var firstCheck = new CountDownLatch(1);
        var thread = new Thread(
                () -> {
                    try (OutageDetector detector = createDetector.get()) {
                        do {
                            if (detector.isNodeAwaited()) {
                                cancellation.countDown();
                            }
                            firstCheck.countDown();
                        } while (!cancellation.await(CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
                    } catch (InterruptedException | RuntimeException exception) {
                        LOGGER.error("Cannot check for an outage, so the warm-up ends", exception);
                        cancellation.countDown();
                    }
                },
                "outage-checks");
        thread.start();
        firstCheck.await(FIRST_CHECK_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private boolean isCancelled() {
        return cancellation.getCount() == 0;
    }

    private boolean runIsolated(Duration duration, Topology topology, Path parentDirectory)
            throws InterruptedException {
        LOGGER.info("Warming up for up to {} s", duration.toSeconds());
        // The warm-up's nodes must neither halt the process nor appear in its log as real ones.
        Thread.UncaughtExceptionHandler haltingHandler = Thread.getDefaultUncaughtExceptionHandler();
        Thread.setDefaultUncaughtExceptionHandler(
                (thread, failure) -> LOGGER.error("The warm-up failed on thread={}", thread.getName(), failure));
        var projectLogger = ((LoggerContext) LoggerFactory.getILoggerFactory()).getLogger("dev.lattice");
        Level previousLevel = projectLogger.getLevel();
        projectLogger.setLevel(Level.ERROR);
        var auditLogger = projectLogger.getLoggerContext().getLogger(AuditLog.LOGGER_NAME);
        Level previousAuditLevel = auditLogger.getLevel();
        auditLogger.setLevel(Level.OFF);
        try (var directory = WarmupDirectory.create(parentDirectory);
                var cluster = new WarmupCluster(topology.credentials())) {
            cluster.startSequencers(topology.sequencerCount(), directory.path());
            if (topology.hasClientTls()) {
                cluster.enableClientTls(directory.path().resolve("tls"));
            }
            if (isCancelled() || !runWorkload(cluster, duration)) {
                return false;
            }
        } catch (IOException | GeneralSecurityException | OperatorCreationException | RuntimeException exception) {
            LOGGER.error("The warm-up failed; starting without it", exception);
            return false;
        } finally {
            projectLogger.setLevel(previousLevel);
            auditLogger.setLevel(previousAuditLevel);
            Thread.setDefaultUncaughtExceptionHandler(haltingHandler);
        }
        compactHeap();
        return true;
    }

    /** A class histogram starts with a full collection. {@link System#gc} is concurrent here, and would leave most garbage. */
    private static void compactHeap() {
        try {
            ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            "gcClassHistogram",
                            new Object[] {new String[0]},
                            new String[] {String[].class.getName()});
        } catch (JMException exception) {
            LOGGER.warn("Cannot compact the heap after the warm-up", exception);
        }
    }

    /** Returns false if it was cancelled. */
    private boolean runWorkload(WarmupCluster cluster, Duration duration) throws IOException, InterruptedException {
        var secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        List<GatewayServer> gateways =
                List.of(cluster.startGateway("warmup-a", secret), cluster.startGateway("warmup-b", secret));
        var target = new Target(
                gateways.stream().map(cluster::getUrl).toList(),
                TargetOptions.createTokenSource(
                        new TokenIssuer(secret, WarmupCluster.TOKEN_ISSUER, WarmupCluster.TOKEN_ISSUER)),
                cluster.findCaFile());
        cluster.waitUntilReady();
        if (isCancelled()) {
            return false;
        }

        Workload workload = new WorkloadBuilder("jit-warmup")
                .setField("durationSeconds", Long.toString(Math.max(1, duration.toSeconds())))
                .build();
        new Preloader(new GatewayApi(target), workload.stored()).preloadPart(0, 1, PRELOAD_CONCURRENCY, line -> {});
        try (var generator = new LoadGenerator(new RunPlan(workload, 1, "warmup", 1), 0, target, 1, line -> {})) {
            generator.openClients();
            generator.startTyping(new RunClock(System.currentTimeMillis()));
            CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
            for (long checkIndex = 0; checkIndex < duration.toMillis() / CHECK_INTERVAL_MILLIS; checkIndex++) {
                long startCompilationMillis = compiler.getTotalCompilationTime();
                if (cancellation.await(CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
                    return false;
                }
                if (checkIndex == 1) {
                    // Early, because the first resume invalidates code that was compiled without it.
                    gateways.get(0).close();
                } else if (checkIndex > 2
                        && requestedDuration == null
                        && compiler.getTotalCompilationTime() - startCompilationMillis < IDLE_COMPILATION_MILLIS) {
                    break;
                }
            }
            return true;
        }
    }
}
