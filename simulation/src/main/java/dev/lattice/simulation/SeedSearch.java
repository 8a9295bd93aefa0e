package dev.lattice.simulation;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Runs a range of seeds on several threads, and sums up which paths they reached. */
final class SeedSearch {
    private static final int PROGRESS_INTERVAL = 10_000;

    private record PathTotal(long scheduleCount, long count) {
        PathTotal add(PathTotal other) {
            return new PathTotal(scheduleCount + other.scheduleCount, count + other.count);
        }
    }

    private final PrintStream output;
    private final Map<String, PathTotal> pathTotals = new TreeMap<>();
    private final List<Long> failedSeeds = new ArrayList<>();
    private long scheduleCount;
    private long simulatedNanos;

    /** Creates a search that prints each failure to {@code output} when it is found. */
    SeedSearch(PrintStream output) {
        this.output = output;
    }

    /** Runs {@code count} seeds from {@code firstSeed}, and starts no further one after {@code maxFailureCount} failures. */
    void runSeeds(long firstSeed, long count, int threadCount, int maxFailureCount)
            throws InterruptedException, ExecutionException {
        var nextOffset = new AtomicLong();
        Callable<Void> worker = () -> {
            for (long offset = nextOffset.getAndIncrement();
                    offset < count && getFailedSeeds().size() < maxFailureCount;
                    offset = nextOffset.getAndIncrement()) {
                recordResult(ScheduleResult.runSeed(firstSeed + offset));
            }
            return null;
        };
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            for (var future : executor.invokeAll(Collections.nCopies(threadCount, worker))) {
                future.get();
            }
        } finally {
            executor.shutdownNow();
        }
    }

    synchronized List<Long> getFailedSeeds() {
        return List.copyOf(failedSeeds);
    }

    synchronized Set<String> getReachedPaths() {
        return new TreeSet<>(pathTotals.keySet());
    }

    synchronized void printSummary() {
        output.printf("%-60s %10s %14s%n", "path", "schedules", "count");
        pathTotals.forEach(
                (path, total) -> output.printf("%-60s %10d %14d%n", path, total.scheduleCount(), total.count()));
        printProgress();
    }

    private synchronized void recordResult(ScheduleResult result) {
        simulatedNanos += result.simulatedNanos();
        result.pathCounts().forEach((path, count) -> pathTotals.merge(path, new PathTotal(1, count), PathTotal::add));
        if (result.failure() != null) {
            failedSeeds.add(result.seed());
            output.printf(
                    "FAILED seed=%d: %s%n",
                    result.seed(),
                    result.failure().toString().lines().findFirst().orElseThrow());
        }
        if (++scheduleCount % PROGRESS_INTERVAL == 0) {
            printProgress();
        }
    }

    private void printProgress() {
        output.printf(
                "%d schedules, %d failed, %d s simulated%n",
                scheduleCount, failedSeeds.size(), TimeUnit.NANOSECONDS.toSeconds(simulatedNanos));
    }
}
