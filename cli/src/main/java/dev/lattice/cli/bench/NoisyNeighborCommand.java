package dev.lattice.cli.bench;

import dev.lattice.cli.local.LocalCluster;
import dev.lattice.cli.local.LocalNode;
import dev.lattice.loadgen.noisy.NoisyNeighborBenchmark;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "noisy-neighbor",
        description = "Runs one user at the limits of each endpoint. Fails if a node exits, if other users' p99 reaches"
                + " 200 ms, if their open or first keystroke takes 1 s, or if a refusal takes 6 s.")
final class NoisyNeighborCommand implements Callable<Integer> {
    private static final int GATEWAY_COUNT = 2;
    private static final int SEQUENCER_COUNT = 3;
    private static final String ROW_FORMAT = "%-16s %8s %9s %14s %11s %12s  %s%n";

    @Mixin
    private TargetOptions targetOptions;

    @Mixin
    private OwnClusterOptions ownClusterOptions;

    @Option(names = "--cases", paramLabel = "NAME", split = ",", description = "Default: all.")
    private List<String> caseNames = new ArrayList<>();

    @Option(names = "--seconds", paramLabel = "N", defaultValue = "10", description = "The duration of each case.")
    private int caseSeconds;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (caseSeconds < 1) {
            throw new IllegalArgumentException("--seconds=" + caseSeconds + " must be positive");
        }
        return ownClusterOptions.runOnCluster(
                targetOptions, GATEWAY_COUNT, SEQUENCER_COUNT, (cluster, directory) -> runCases(cluster));
    }

    private int runCases(@Nullable LocalCluster cluster) throws IOException, InterruptedException {
        var benchmark = new NoisyNeighborBenchmark(targetOptions.createTarget(cluster));
        List<String> knownNames = benchmark.listCaseNames();
        if (!knownNames.containsAll(caseNames)) {
            throw new IllegalArgumentException("--cases=" + caseNames + " must be among " + knownNames);
        }
        benchmark.createDocuments();
        System.out.printf(
                ROW_FORMAT,
                "Case",
                "p99, ms",
                "Open, ms",
                "First key, ms",
                "Unfinished",
                "Refusal, ms",
                "Heavy user's answers");
        boolean hasPassed = true;
        for (String name : (caseNames.isEmpty() ? knownNames : caseNames)
                .stream().distinct().toList()) {
            NoisyNeighborBenchmark.Result result = benchmark.runCase(name, Duration.ofSeconds(caseSeconds));
            System.out.printf(
                    ROW_FORMAT,
                    name,
                    result.keyP99Millis(),
                    result.maxOpenMillis(),
                    result.maxFirstKeyMillis(),
                    result.unfinishedCount(),
                    result.maxRefusalMillis(),
                    result.outcomeCounts());
            hasPassed &= result.hasPassed();
            List<String> exitedIds = cluster == null ? List.of() : listExitedNodes(cluster);
            if (!exitedIds.isEmpty()) {
                System.out.println("Nodes have exited: " + exitedIds);
                hasPassed = false;
                break;
            }
        }
        System.out.println(hasPassed ? "PASSED" : "FAILED");
        return hasPassed ? 0 : 1;
    }

    private static List<String> listExitedNodes(LocalCluster cluster) {
        return cluster.getNodes().stream()
                .filter(node -> node.findProcess().isEmpty())
                .map(LocalNode::id)
                .toList();
    }
}
