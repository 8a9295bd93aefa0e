package dev.lattice.cli.bench;

import dev.lattice.cli.local.LocalCluster;
import dev.lattice.cli.warmup.JitWarmup;
import dev.lattice.loadgen.check.Violations;
import dev.lattice.loadgen.cluster.FaultInjector;
import dev.lattice.loadgen.cluster.ServerSampler;
import dev.lattice.loadgen.generator.LoadGenerator;
import dev.lattice.loadgen.http.GatewayApi;
import dev.lattice.loadgen.http.Preloader;
import dev.lattice.loadgen.http.Target;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.report.FaultEvent;
import dev.lattice.loadgen.report.ResultMerger;
import dev.lattice.loadgen.report.ServerUsage;
import dev.lattice.loadgen.workload.FaultSpec;
import dev.lattice.loadgen.workload.NetworkSpec;
import dev.lattice.loadgen.workload.RunPlan;
import dev.lattice.loadgen.workload.StoredDocuments;
import dev.lattice.loadgen.workload.Workload;
import dev.lattice.loadgen.workload.WorkloadBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a whole benchmark: cluster, preload, generators, faults and the report. */
@Command(
        name = "bench",
        description =
                "Runs simulated typists, then checks the promises. Starts its own cluster unless given --data-dir or --urls.",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {
            "0:Passed",
            "1:A check failed, or the run could not finish",
            "2:Bad usage",
            "3:The run is invalid"
        },
        subcommands = {
            PreloadCommand.class,
            JoinCommand.class,
            GenerateCommand.class,
            MergeCommand.class,
            ProbeCommand.class,
            FloorCommand.class,
            RelayCommand.class,
            DocumentCostCommand.class,
            SlowLinksCommand.class,
            NoisyNeighborCommand.class,
            SamePositionCommand.class
        })
public final class BenchCommand implements Callable<Integer> {
    /** Leaves room under the common limit of 20,000 open files for clients that move, and so hold two sockets. */
    private static final int MAX_CONNECTIONS_PER_PROCESS = 14_000;

    @Mixin
    private WorkloadOptions workloadOptions;

    @Mixin
    private TargetOptions targetOptions;

    @Mixin
    private ReportOptions reportOptions;

    @Mixin
    private OwnClusterOptions ownClusterOptions;

    @Mixin
    private JitWarmup warmup;

    @Option(names = "--seed", paramLabel = "N", description = "Default: a new one.")
    private @Nullable Long seed;

    @Option(
            names = "--fault",
            paramLabel = "FAULT",
            description = "kill-owner, or pause-owner for 8 s, a third of the way through.")
    private @Nullable String fault;

    @Option(
            names = "--generators",
            paramLabel = "N",
            description = "Generator processes. Default: one per 14,000 connections.")
    private @Nullable Integer generatorCount;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Event loops per generator. Default: 8, more for large rooms, at most one per core. "
                    + "Idle connections get as many again.")
    private @Nullable Integer threadCount;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            converter = AddressParser.class,
            description = "Waits here for --generators processes of `bench join`, instead of starting them.")
    private @Nullable InetSocketAddress listenAddress;

    @Option(
            names = "--results-dir",
            paramLabel = "DIR",
            description = "Keeps the results of generator processes in a new subdirectory, for `bench merge`.")
    private @Nullable Path resultsDirectory;

    @Option(names = "--skip-preload", description = "Assumes that the stored documents exist.")
    private boolean skipsPreload;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        RunPlan plan = createPlan();
        reportOptions.requireWritableFile();
        Workload workload = plan.workload();
        // One gateway more than the connections need, so that the others can take over the clients of a failed one.
        int gatewayCount =
                Math.max(workload.gateways(), countProcesses(workload) > 1 ? countProcesses(workload) + 1 : 1);
        NetworkSpec network = ownClusterOptions.configureNetwork(workload, canDelayInGenerators(plan));
        LocalCluster givenCluster = targetOptions.openLocalCluster();
        if (givenCluster != null
                && workload.network().hasSites()
                && givenCluster.getRelays().isEmpty()) {
            throw new IllegalArgumentException(
                    "workload=" + workload.name() + " needs a cluster with --site-round-trip");
        }
        if (givenCluster != null || !targetOptions.selectsCluster()) {
            requireNetwork(
                    workload, givenCluster != null ? givenCluster.getSpec().resolveNetwork() : network);
        }
        if (network.hasSites() && countProcesses(workload) > 1) {
            // Two sites can take all clients. Each site gets the same number of gateways in each cell.
            int step = 3 * Math.max(1, workload.cells());
            gatewayCount = (Math.max(gatewayCount, (3 * countProcesses(workload) + 1) / 2) + step - 1) / step * step;
        }
        ownClusterOptions.setDefaultCellCount(workload.cells());
        return ownClusterOptions.runOnCluster(
                targetOptions,
                gatewayCount,
                workload.sequencers(),
                (cluster, directory) -> runBenchmark(plan, cluster, directory));
    }

    private static void requireNetwork(Workload workload, NetworkSpec network) {
        if (!network.hasSites() && workload.faults().stream().anyMatch(FaultSpec::affectsLinks)) {
            throw new IllegalArgumentException("Faults of links need a cluster with --site-round-trip");
        }
        if (network.tls() && workload.browser()) {
            throw new IllegalArgumentException(
                    "The browser does not trust the generated certificate; add --set browser=false");
        }
    }

    private RunPlan createPlan() {
        long runSeed =
                Objects.requireNonNullElse(seed, ThreadLocalRandom.current().nextLong(1_000_000_000));
        WorkloadBuilder builder = workloadOptions.createBuilder().drawShape(runSeed);
        if (fault != null) {
            switch (fault) {
                case "kill-owner" -> builder.addFault(FaultSpec.Action.KILL, "owner", 5);
                case "pause-owner" -> builder.addFault(FaultSpec.Action.PAUSE, "owner", 8);
                default ->
                    throw new IllegalArgumentException("--fault=" + fault + " must be kill-owner or pause-owner");
            }
        }
        Workload workload = builder.build();
        if (!workload.faults().isEmpty()
                && targetOptions.selectsCluster()
                && targetOptions.openLocalCluster() == null) {
            throw new IllegalArgumentException(
                    "Faults need a local cluster. With --urls, add --set faults=[], inject them yourself, and use --declare-fault");
        }
        return new RunPlan(
                workload,
                runSeed,
                // On a temporary cluster, the seed also selects the document IDs, and so their shards.
                targetOptions.selectsCluster()
                        ? RunPlan.buildRunId(System.currentTimeMillis())
                        : Long.toUnsignedString(runSeed, Character.MAX_RADIX),
                Objects.requireNonNullElse(generatorCount, countProcesses(workload)));
    }

    private static int countProcesses(Workload workload) {
        return (workload.countConnections() + MAX_CONNECTIONS_PER_PROCESS - 1) / MAX_CONNECTIONS_PER_PROCESS;
    }

    /** Only the Java clients of child generators can do without a relay. */
    private boolean canDelayInGenerators(RunPlan plan) {
        return plan.generatorCount() > 1
                && listenAddress == null
                && !targetOptions.selectsCluster()
                && plan.workload().sdk().share() == 0;
    }

    private boolean delaysInGenerators(RunPlan plan, @Nullable LocalCluster cluster) {
        return canDelayInGenerators(plan)
                && cluster != null
                && !cluster.getRelays().isEmpty();
    }

    private int runBenchmark(RunPlan plan, @Nullable LocalCluster cluster, Path directory)
            throws IOException, InterruptedException, ExecutionException {
        Target target = targetOptions.createTarget(cluster);
        var api = new GatewayApi(target);
        StoredDocuments stored = plan.workload().stored();
        if (!skipsPreload && stored.documents() + stored.largeDocuments() > 0) {
            new Preloader(api, stored).preloadPart(0, 1, Preloader.computeConcurrency(1), BenchCommand::printProgress);
        }
        ExecutorService threads = Executors.newCachedThreadPool();
        try (Generators generators = createGenerators(plan, target, cluster, directory)) {
            generators.openClients();
            RunClock clock = RunClock.scheduleStart(plan.generatorCount());
            if (cluster == null) {
                return reportOptions.publishReport(generators.runWorkload(clock), null);
            }
            var control =
                    new LocalClusterControl(cluster, delaysInGenerators(plan, cluster) ? plan.generatorCount() : 0);
            var violations = new Violations();
            Future<ServerUsage> usage = threads.submit(new ServerSampler(control, clock, plan.workload())::sampleRun);
            Future<List<FaultEvent>> faults = threads.submit(new FaultInjector(
                    control, api, clock, plan, violations, BenchCommand::printProgress)::injectFaults);
            ResultMerger merger = generators.runWorkload(clock);
            faults.get().forEach(merger::addFault);
            merger.addViolations(violations);
            return reportOptions.publishReport(merger, usage.get());
        } finally {
            // An interrupted fault still restarts or resumes its nodes.
            threads.shutdownNow();
            threads.awaitTermination(30, TimeUnit.SECONDS);
        }
    }

    private Generators createGenerators(RunPlan plan, Target target, @Nullable LocalCluster cluster, Path directory)
            throws IOException, InterruptedException {
        if (plan.generatorCount() == 1 && listenAddress == null) {
            warmup.runGeneratorWarmup(target);
            return new Generators.InProcess(
                    new LoadGenerator(plan, 0, target, threadCount, BenchCommand::printProgress));
        }
        var generators = new JoinedGenerators(
                plan,
                Objects.requireNonNullElse(listenAddress, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)),
                Objects.requireNonNullElse(resultsDirectory, directory),
                BenchCommand::printProgress);
        if (listenAddress == null) {
            var arguments = new ArrayList<>(targetOptions.listArguments(cluster));
            arguments.addAll(warmup.listArguments());
            if (delaysInGenerators(plan, cluster)) {
                arguments.add("--delay-sockets");
            }
            int coreShare = Math.max(1, Runtime.getRuntime().availableProcessors() / plan.generatorCount());
            arguments.add(
                    "--threads=" + Objects.requireNonNullElse(threadCount, plan.computeThreadCount(4, coreShare)));
            generators.startProcesses(arguments, coreShare);
        }
        return generators;
    }

    static void printProgress(String line) {
        System.err.println(line);
    }
}
