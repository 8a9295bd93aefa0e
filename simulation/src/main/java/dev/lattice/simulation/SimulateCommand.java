package dev.lattice.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "scripts/simulate.sh",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description = "Runs fault schedules on a simulated cluster. Exits with 1 if one breaks a promise.")
public final class SimulateCommand implements Callable<Integer> {
    @CommandLine.Spec
    private CommandLine.Model.CommandSpec spec;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Replays one schedule with its trace, instead of searching.")
    private @Nullable Long seed;

    @Option(names = "--first-seed", paramLabel = "N", description = "The first seed of a search.")
    private long firstSeed;

    @Option(names = "--count", paramLabel = "M", description = "The number of consecutive seeds.")
    private long count = 1000;

    @Option(names = "--threads", paramLabel = "T", description = "The schedules that run at once.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", paramLabel = "F", description = "Ends the search after this many failures.")
    private int maxFailureCount = 100;

    @Option(
            names = "--serve",
            description = "Runs clusters for the SDK's tests, which send their calls on standard input.")
    private boolean serves;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException, ExecutionException, IOException {
        if (serves) {
            PipeServer.serveCalls(
                    new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)),
                    new OutputStreamWriter(System.out, StandardCharsets.UTF_8));
            return 0;
        }
        if (seed != null) {
            return replaySeed(seed);
        }
        if (count < 1 || threadCount < 1 || maxFailureCount < 1) {
            throw new CommandLine.ParameterException(
                    spec.commandLine(),
                    "--count=%d, --threads=%d and --max-failures=%d must be positive"
                            .formatted(count, threadCount, maxFailureCount));
        }
        var search = new SeedSearch(System.out);
        search.runSeeds(firstSeed, count, threadCount, maxFailureCount);
        search.printSummary();
        if (search.getFailedSeeds().isEmpty()) {
            return 0;
        }
        System.out.println("Replay with: scripts/simulate.sh --seed " + Collections.min(search.getFailedSeeds()));
        return 1;
    }

    private static int replaySeed(long seed) {
        ((LoggerContext) LoggerFactory.getILoggerFactory()).getLogger("ROOT").setLevel(Level.INFO);
        ScheduleResult result = ScheduleResult.runSeed(seed);
        if (result.failure() != null) {
            result.failure().printStackTrace(System.out);
        }
        System.out.printf(
                "%s seed=%d fingerprint=%08x%n",
                result.failure() == null ? "PASSED" : "FAILED", seed, result.fingerprint());
        return result.failure() == null ? 0 : 1;
    }
}
