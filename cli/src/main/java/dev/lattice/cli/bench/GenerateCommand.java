package dev.lattice.cli.bench;

import dev.lattice.loadgen.generator.LoadGenerator;
import dev.lattice.loadgen.http.Target;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.workload.RunPlan;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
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
        description = "Runs one generator of a distributed run, and writes its result for `bench merge`.")
final class GenerateCommand implements Callable<Integer> {
    /** What a child process prints once its clients are open. Its parent answers with the start time. */
    static final String READY_LINE = "ready";

    @Mixin
    private WorkloadOptions workloadOptions;

    @Mixin
    private TargetOptions targetOptions;

    @Mixin
    private PartOptions part;

    @Option(
            names = "--start-time",
            paramLabel = "UNIX_SECONDS",
            description = "When typing starts. Leave time to create documents and connect.")
    private @Nullable Long startEpochSeconds;

    @Option(
            names = "--child-of-run",
            hidden = true,
            description = "The run ID of a parent, which sends the start time to standard input.")
    private @Nullable String parentRunId;

    @Option(names = "--seed", paramLabel = "N", description = "The same on all generators. Default: the start time.")
    private @Nullable Long seed;

    @Option(names = "--threads", paramLabel = "N", description = "Event loops. Default: one per core, up to 8.")
    private @Nullable Integer threadCount;

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "The result, as gzipped JSON.")
    private Path outputFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        part.validate();
        long startEpochMillis = startEpochSeconds == null ? 0 : startEpochSeconds * 1000;
        if (parentRunId == null && startEpochMillis <= System.currentTimeMillis()) {
            throw new IllegalArgumentException(
                    "--start-time must be in the future; it is now " + System.currentTimeMillis() / 1000);
        }
        var plan = new RunPlan(
                workloadOptions.createBuilder().build(),
                Objects.requireNonNullElse(seed, startEpochMillis / 1000),
                Objects.requireNonNullElse(parentRunId, RunPlan.buildRunId(startEpochMillis)),
                part.count);
        Files.createDirectories(outputFile.toAbsolutePath().resolve("..").normalize());
        Target target = targetOptions.createTarget(targetOptions.openLocalCluster());
        try (var generator = new LoadGenerator(plan, part.index, target, threadCount, this::printProgress)) {
            generator.openClients();
            if (parentRunId != null) {
                generator.waitUntilOpen();
                startEpochMillis = exchangeStartTime();
            }
            generator.runWorkload(new RunClock(startEpochMillis)).writeFile(outputFile);
        }
        return 0;
    }

    private void printProgress(String line) {
        if (parentRunId == null || part.index == 0) {
            System.err.println("[generator " + part.index + " of " + part.count + "] " + line);
        }
    }

    private static long exchangeStartTime() throws IOException {
        System.out.println(READY_LINE);
        String line = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
        if (line == null) {
            throw new IOException("The parent process ended before it sent the start time");
        }
        return Long.parseLong(line);
    }
}
