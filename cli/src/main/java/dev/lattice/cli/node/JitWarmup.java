package dev.lattice.cli.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import dev.lattice.cli.bench.TargetOptions;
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
import dev.lattice.runtime.disk.FileOperations;
import dev.lattice.runtime.netty.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/**
 * Types into a {@link WarmupCluster} before a node joins the real one, so that the JVM compiles the edit path while no
 * user waits for it. See journal/jit-warmup.md.
 */
final class JitWarmup {
    private static final Logger LOGGER = LoggerFactory.getLogger(JitWarmup.class);
    private static final int SECRET_BYTES = 32;
    private static final int PRELOAD_CONCURRENCY = 4;

    /** Off by default, because it delays every restart. Turn it on for planned restarts and new nodes under load. */
    @Option(
            names = "--jit-warmup",
            paramLabel = "DURATION",
            defaultValue = "0s",
            description =
                    "How long to run synthetic edits before joining the cluster, so that the node starts at full speed.")
    private Duration duration = Duration.ZERO;

    /**
     * Runs the warm-up, if one is configured. A failure is logged, and the node then starts cold.
     *
     * @param parentDirectory where the warm-up keeps its files until it ends
     * @return whether a warm-up ran to its end
     */
    boolean runWarmup(int sequencerCount, Path parentDirectory, @Nullable ClusterCredentials credentials)
            throws InterruptedException {
        if (duration.isZero()) {
            return false;
        }
        LOGGER.info("Warming up for {} s", duration.toSeconds());
        // The warm-up's nodes must neither halt the process nor appear in its log as real ones.
        Thread.UncaughtExceptionHandler haltingHandler = Thread.getDefaultUncaughtExceptionHandler();
        Thread.setDefaultUncaughtExceptionHandler(
                (thread, failure) -> LOGGER.error("The warm-up failed on thread={}", thread.getName(), failure));
        var projectLogger = ((LoggerContext) LoggerFactory.getILoggerFactory()).getLogger("dev.lattice");
        Level previousLevel = projectLogger.getLevel();
        projectLogger.setLevel(Level.ERROR);
        try {
            Path directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "lattice-warmup-");
            try (var cluster = new WarmupCluster(credentials)) {
                cluster.startSequencers(sequencerCount, directory);
                runWorkload(cluster);
            } finally {
                FileOperations.deleteTree(directory);
            }
        } catch (IOException | RuntimeException exception) {
            LOGGER.error("The warm-up failed; starting without it", exception);
            return false;
        } finally {
            projectLogger.setLevel(previousLevel);
            Thread.setDefaultUncaughtExceptionHandler(haltingHandler);
        }
        System.gc();
        LOGGER.info("The warm-up has ended");
        return true;
    }

    private void runWorkload(WarmupCluster cluster) throws IOException, InterruptedException {
        var secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        List<GatewayServer> gateways =
                List.of(cluster.startGateway("warmup-a", secret), cluster.startGateway("warmup-b", secret));
        var target = new Target(
                gateways.stream().map(WarmupCluster::getUrl).toList(),
                TargetOptions.createTokenSource(
                        new TokenIssuer(secret, WarmupCluster.TOKEN_ISSUER, WarmupCluster.TOKEN_ISSUER)),
                null);
        cluster.waitUntilReady();

        Workload workload = new WorkloadBuilder("jit-warmup")
                .setField("durationSeconds", Long.toString(Math.max(1, duration.toSeconds())))
                .build();
        new Preloader(new GatewayApi(target), workload.stored()).preloadPart(0, 1, PRELOAD_CONCURRENCY, line -> {});
        try (var generator = new LoadGenerator(new RunPlan(workload, 1, "warmup", 1), 0, target, 1, line -> {})) {
            generator.openClients();
            var clock = new RunClock(System.currentTimeMillis());
            generator.startTyping(clock);
            // Early, because the first resume invalidates code that was compiled without it.
            clock.sleepUntilSecond(workload.durationSeconds() / 4.0);
            gateways.get(0).close();
            clock.sleepUntilSecond(workload.durationSeconds());
        }
    }
}
