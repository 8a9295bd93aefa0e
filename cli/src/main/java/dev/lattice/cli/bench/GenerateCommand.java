package dev.lattice.cli.bench;

import dev.lattice.loadgen.generator.LoadGenerator;
import dev.lattice.loadgen.http.Target;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.workload.RunPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "generate",
        description = "Runs one generator that cannot reach a leader, and writes its result for `bench merge`.")
final class GenerateCommand implements Callable<Integer> {
    @Mixin
    private WorkloadOptions workloadOptions;

    @Mixin
    private TargetOptions targetOptions;

    @Mixin
    private PartOptions part;

    @Option(
            names = "--start-time",
            required = true,
            paramLabel = "UNIX_SECONDS",
            description = "When typing starts. Leave time to create documents and connect.")
    private long startEpochSeconds;

    @Option(names = "--seed", paramLabel = "N", description = "The same on all generators. Default: the start time.")
    private @Nullable Long seed;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Event loops. Default: 8, more for large rooms, at most one per core. "
                    + "Idle connections get as many again.")
    private @Nullable Integer threadCount;

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "A new file for the result.")
    private Path outputFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        part.validate();
        long startEpochMillis = startEpochSeconds * 1000;
        if (startEpochMillis <= System.currentTimeMillis()) {
            throw new IllegalArgumentException(
                    "--start-time must be in the future; it is now " + System.currentTimeMillis() / 1000);
        }
        if (Files.exists(outputFile)) {
            throw new IllegalArgumentException("--output=" + outputFile + " exists, and would be overwritten");
        }
        long runSeed = Objects.requireNonNullElse(seed, startEpochSeconds);
        var plan = new RunPlan(
                workloadOptions.createBuilder().drawShape(runSeed).build(),
                runSeed,
                RunPlan.buildRunId(startEpochMillis),
                part.count);
        Files.createDirectories(outputFile.toAbsolutePath().resolve("..").normalize());
        Target target = targetOptions.createTarget(targetOptions.openLocalCluster());
        try (var generator = new LoadGenerator(plan, part.index, target, threadCount, this::printProgress)) {
            generator.openClients();
            Files.write(
                    outputFile,
                    generator.runWorkload(new RunClock(startEpochMillis)).toBytes());
        }
        return 0;
    }

    private void printProgress(String line) {
        System.err.println("[generator " + part.index + " of " + part.count + "] " + line);
    }
}
