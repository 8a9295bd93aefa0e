package dev.lattice.cli.bench;

import dev.lattice.loadgen.link.SlowLinkBenchmark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "slow-links",
        description = "Times pastes, downloads and opens over slow links, and how soon a client leaves a link that"
                + " carries nothing. Fails if a transfer takes over 1.25 times its own time plus 5 s.")
final class SlowLinksCommand implements Callable<Integer> {
    private static final int GATEWAY_COUNT = 2;
    private static final int SEQUENCER_COUNT = 3;

    @Mixin
    private TargetOptions targetOptions;

    @Mixin
    private OwnClusterOptions ownClusterOptions;

    @Option(names = "--cases", paramLabel = "NAME", split = ",", description = "Default: all.")
    private List<String> caseNames = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        return ownClusterOptions.runOnCluster(
                targetOptions,
                GATEWAY_COUNT,
                SEQUENCER_COUNT,
                (cluster, directory) ->
                        printResults(new SlowLinkBenchmark(targetOptions.createTarget(cluster)).runCases(caseNames)));
    }

    private static int printResults(Map<String, SlowLinkBenchmark.Result> results) {
        System.out.printf(
                "%-24s %8s %12s %9s %17s%n", "Case", "Time, s", "Transfer, s", "Limit, s", "Lost connections");
        results.forEach((name, result) -> System.out.printf(
                Locale.ROOT,
                "%-24s %8.1f %12.1f %9.1f %17d%s%n",
                name,
                result.seconds(),
                result.transferSeconds(),
                result.limitSeconds(),
                result.connectionFailureCount(),
                result.copiesMatch() ? "" : "  unfinished, or the copies differ"));
        boolean hasPassed = results.values().stream().allMatch(SlowLinkBenchmark.Result::hasPassed);
        System.out.println(hasPassed ? "PASSED" : "FAILED");
        return hasPassed ? 0 : 1;
    }
}
