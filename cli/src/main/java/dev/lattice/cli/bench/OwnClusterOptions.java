package dev.lattice.cli.bench;

import dev.lattice.cli.local.LocalCluster;
import dev.lattice.cli.local.LocalClusterSpec;
import dev.lattice.cli.local.NetworkOptions;
import dev.lattice.cli.node.CrashMarkerFiles;
import dev.lattice.loadgen.workload.NetworkSpec;
import dev.lattice.loadgen.workload.Workload;
import dev.lattice.runtime.disk.FileOperations;
import dev.lattice.runtime.netty.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a benchmark on the selected cluster, or else on one that it starts and removes. */
final class OwnClusterOptions {
    private static final int COORDINATOR_COUNT = 3;
    private static final int ZONE_COUNT = 3;

    /** A relay holds two sockets for each, under the common limit of 20,000 open files. */
    private static final int MAX_CONNECTIONS_PER_RELAY = 7_000;

    /** The relays that carry only the links between sites, and HTTP requests. */
    private static final int SITE_RELAY_COUNT = 2;

    /** A benchmark, which returns its exit code. {@code cluster} is null if only URLs are known. */
    interface Benchmark {
        int runBenchmark(@Nullable LocalCluster cluster, Path directory)
                throws IOException, InterruptedException, ExecutionException;
    }

    @Option(
            names = "--cells",
            paramLabel = "N",
            description =
                    "Divides the benchmark's own cluster into N cells of at least three sequencers and two gateways.")
    private int cellCount;

    @Option(
            names = "--load-balancer",
            paramLabel = "NAME",
            description = "Puts the configuration of deploy/ in front of that cluster: ${COMPLETION-CANDIDATES}.")
    private LoadBalancerProcess.@Nullable Kind balancerKind;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first port of the benchmark's own cluster. Default: a free range.")
    private @Nullable Integer basePort;

    @Option(
            names = "--temporary-dir",
            paramLabel = "DIR",
            defaultValue = "${sys:java.io.tmpdir}",
            description = "Where that cluster keeps its data.")
    private Path temporaryDirectory;

    @Mixin
    private NetworkOptions networkOptions;

    private NetworkSpec defaultNetwork = NetworkSpec.LOOPBACK;
    private int relayCount = 1;

    /** Sets what the workload asks of the own cluster's network, and returns that network. */
    NetworkSpec configureNetwork(Workload workload, boolean delaysInGenerators) {
        defaultNetwork = workload.network();
        relayCount =
                delaysInGenerators ? SITE_RELAY_COUNT : workload.countConnections() / MAX_CONNECTIONS_PER_RELAY + 1;
        return networkOptions.resolveNetwork(defaultNetwork);
    }

    void setDefaultCellCount(int count) {
        cellCount = cellCount == 0 ? count : cellCount;
    }

    /** The counts apply to an own cluster, whose data and logs are kept after a failure. */
    int runOnCluster(TargetOptions targetOptions, int gatewayCount, int sequencerCount, Benchmark benchmark)
            throws IOException, InterruptedException, ExecutionException {
        if (balancerKind != null && targetOptions.selectsCluster()) {
            throw new IllegalArgumentException(
                    "--load-balancer needs the benchmark's own cluster; give another balancer's URL in --urls");
        }
        if (networkOptions.isAnyGiven() && targetOptions.selectsCluster()) {
            throw new IllegalArgumentException(
                    "Round trips, --tls and --server-release need the benchmark's own cluster; give them to `cluster start`");
        }
        try (var unused = new InterruptOnExit()) {
            Path directory = Files.createTempDirectory(Files.createDirectories(temporaryDirectory), "lattice-bench-");
            boolean keepsLogs = !targetOptions.selectsCluster();
            try {
                int exitCode = targetOptions.selectsCluster()
                        ? benchmark.runBenchmark(targetOptions.openLocalCluster(), directory)
                        : runOnOwnCluster(gatewayCount, sequencerCount, directory, benchmark);
                keepsLogs &= exitCode == 1;
                return exitCode;
            } finally {
                if (keepsLogs) {
                    System.err.println("The cluster's data and logs are kept in " + directory);
                } else {
                    FileOperations.deleteTree(directory);
                    CrashMarkerFiles.deleteOrphanedMarkers();
                }
            }
        }
    }

    private int runOnOwnCluster(int gatewayCount, int sequencerCount, Path directory, Benchmark benchmark)
            throws IOException, InterruptedException, ExecutionException {
        if (basePort != null) {
            return runOnOwnCluster(createSpec(gatewayCount, sequencerCount, basePort), directory, benchmark);
        }
        try (var ports = PortRange.reserveRange()) {
            return runOnOwnCluster(createSpec(gatewayCount, sequencerCount, ports.getBasePort()), directory, benchmark);
        }
    }

    private LocalClusterSpec createSpec(int gatewayCount, int sequencerCount, int firstPort) {
        var spec = new LocalClusterSpec(
                Math.max(gatewayCount, 2 * cellCount),
                Math.max(sequencerCount, 3 * cellCount),
                COORDINATOR_COUNT,
                firstPort,
                LocalClusterSpec.DEFAULT_SHARD_COUNT,
                cellCount,
                ZONE_COUNT,
                null);
        return networkOptions.applyOptions(spec, defaultNetwork, relayCount);
    }

    private int runOnOwnCluster(LocalClusterSpec spec, Path directory, Benchmark benchmark)
            throws IOException, InterruptedException, ExecutionException {
        if (balancerKind == null) {
            return startClusterAndRun(spec, directory, benchmark);
        }
        try (var balancer = new LoadBalancerProcess(balancerKind, directory, spec.listAddresses("gateway"))) {
            return startClusterAndRun(spec.withBalancerUrl(balancer.waitForUrl()), directory, benchmark);
        }
    }

    private static int startClusterAndRun(LocalClusterSpec spec, Path directory, Benchmark benchmark)
            throws IOException, InterruptedException, ExecutionException {
        if (Files.getFileStore(directory).type().equals("tmpfs")) {
            System.err.println("Warning: " + directory
                    + " is in memory, so fsync costs nothing. Choose a disk with --temporary-dir.");
        }
        LocalCluster cluster = LocalCluster.create(directory, spec);
        System.err.println("Starting %d gateways, %d sequencers and %d coordinators in %s"
                .formatted(spec.gatewayCount(), spec.sequencerCount(), spec.coordinatorCount(), directory));
        try {
            cluster.start();
            return benchmark.runBenchmark(cluster, directory);
        } finally {
            cluster.killAllNodes();
        }
    }
}
