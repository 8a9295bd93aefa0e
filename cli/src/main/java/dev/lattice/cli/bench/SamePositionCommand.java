package dev.lattice.cli.bench;

import dev.lattice.cli.local.LocalCluster;
import dev.lattice.loadgen.position.SamePositionBenchmark;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "same-position",
        description = "Lets typists share one index over round trips of 30 to 300 ms, and fails unless each one's text"
                + " stays contiguous. On a local cluster it also kills an owner.")
final class SamePositionCommand implements Callable<Integer> {
    private static final int GATEWAY_COUNT = 2;
    private static final int SEQUENCER_COUNT = 3;
    private static final int MAX_PRINTED_PROBLEMS = 10;

    @Mixin
    private TargetOptions targetOptions;

    @Mixin
    private OwnClusterOptions ownClusterOptions;

    @Option(
            names = "--rooms",
            paramLabel = "N",
            defaultValue = "40",
            description = "Documents, each with 2 to 4 typists.")
    private int roomCount;

    @Option(names = "--rounds", paramLabel = "N", defaultValue = "8", description = "Runs of 12 keys by each typist.")
    private int roundCount;

    @Option(names = "--seed", paramLabel = "N", description = "Default: a new one.")
    private @Nullable Long seed;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (roomCount < 1 || roundCount < 1) {
            throw new IllegalArgumentException(
                    "--rooms=%d and --rounds=%d must be positive".formatted(roomCount, roundCount));
        }
        return ownClusterOptions.runOnCluster(
                targetOptions, GATEWAY_COUNT, SEQUENCER_COUNT, (cluster, directory) -> runBenchmark(cluster));
    }

    private int runBenchmark(@Nullable LocalCluster cluster) throws IOException, InterruptedException {
        long runSeed =
                Objects.requireNonNullElse(seed, ThreadLocalRandom.current().nextLong(1_000_000_000));
        SamePositionBenchmark.Result result;
        try (var benchmark = new SamePositionBenchmark(
                targetOptions.createTarget(cluster), runSeed, SamePositionCommand::printProgress)) {
            result = benchmark.runRounds(
                    roomCount, roundCount, cluster == null ? null : new LocalClusterControl(cluster));
        }
        System.out.printf(
                "%d of %d runs are contiguous: %d typists in %d rooms, seed %d%n",
                result.runCount() - result.splitRunCount(),
                result.runCount(),
                result.typistCount(),
                roomCount,
                runSeed);
        result.problems().stream().limit(MAX_PRINTED_PROBLEMS).forEach(problem -> System.out.println("  - " + problem));
        System.out.println(result.problems().isEmpty() ? "PASSED" : "FAILED");
        return result.problems().isEmpty() ? 0 : 1;
    }

    private static void printProgress(String line) {
        System.err.println(line);
    }
}
