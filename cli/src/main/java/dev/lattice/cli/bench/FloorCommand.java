package dev.lattice.cli.bench;

import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.report.ReportFormatter;
import dev.lattice.loadgen.workload.DocumentGroup;
import dev.lattice.loadgen.workload.RunPlan;
import dev.lattice.loadgen.workload.Workload;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "floor",
        description =
                "Leads a workload's keystrokes through `bench relay` processes, which have no log or transformation.")
final class FloorCommand implements Callable<Integer> {
    @Mixin
    private WorkloadOptions workloadOptions;

    @Mixin
    private ReportOptions reportOptions;

    @Option(names = "--seed", required = true, paramLabel = "N", description = "That of the run to compare with.")
    private long seed;

    @Option(
            names = "--listen",
            required = true,
            paramLabel = "HOST:PORT",
            converter = AddressParser.class,
            description = "Waits here for `bench join --owner-relays ... --gateway-relays ...`.")
    private InetSocketAddress listenAddress;

    @Option(names = "--generators", required = true, paramLabel = "N", description = "The processes that join.")
    private int generatorCount;

    @Option(
            names = "--results-dir",
            required = true,
            paramLabel = "DIR",
            description = "Keeps their results in a new subdirectory.")
    private Path resultsDirectory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Workload workload = workloadOptions.createBuilder().drawShape(seed).build();
        if (!workload.faults().isEmpty() || workload.groups().stream().anyMatch(DocumentGroup::causesOverload)) {
            throw new IllegalArgumentException("WORKLOAD=" + workload.name() + " must have no faults or overload");
        }
        reportOptions.requireWritableFile();
        var plan = new RunPlan(workload, seed, RunPlan.buildRunId(System.currentTimeMillis()), generatorCount);
        try (var generators =
                new JoinedGenerators(plan, listenAddress, resultsDirectory, BenchCommand::printProgress)) {
            generators.openClients();
            RunClock clock = RunClock.scheduleStart(generatorCount);
            return reportOptions.publishReport(generators.runWorkload(clock), null, ReportFormatter::formatFloorReport);
        }
    }
}
