package dev.lattice.archive.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs a task for each shard, in parallel and with progress shown. */
public final class ShardTaskRunner {
    public static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

    private static final double MEBIBYTE = 1 << 20;

    private final TransferSettings settings;
    private final Throttle throttle;
    private final LongAdder documentCount = new LongAdder();

    public ShardTaskRunner(TransferSettings settings) {
        this.settings = settings;
        this.throttle = new Throttle(settings.maxMebibytesPerSecond() * MEBIBYTE);
    }

    public TransferSettings getSettings() {
        return settings;
    }

    Throttle getThrottle() {
        return throttle;
    }

    /** Counts a document in the progress line. */
    public void countDocument() {
        documentCount.increment();
    }

    /** Returns the results in shard order, or throws the first failure. */
    public <T> List<T> processShards(String activity, int shardCount, ShardTask<T> task)
            throws IOException, InterruptedException {
        documentCount.reset();
        ExecutorService executor = Executors.newFixedThreadPool(settings.threadCount());
        try {
            var completions = new ExecutorCompletionService<Map.Entry<Integer, T>>(executor);
            var hasFailed = new AtomicBoolean();
            IntStream.range(0, shardCount).forEach(shard -> {
                var unused = completions.submit(() -> {
                    // No task starts after a failure. The shutdown of the executor ends the wait.
                    if (hasFailed.get()) {
                        new CountDownLatch(1).await();
                    }
                    try {
                        return Map.entry(shard, task.processShard(shard));
                    } catch (IOException | RuntimeException failure) {
                        hasFailed.set(true);
                        throw failure;
                    }
                });
            });
            Map<Integer, T> results = new TreeMap<>();
            long nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
            while (results.size() < shardCount) {
                var completion = completions.poll(nextProgressNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                if (completion != null) {
                    Map.Entry<Integer, T> result = getResult(completion);
                    results.put(result.getKey(), result.getValue());
                } else {
                    nextProgressNanos += PROGRESS_INTERVAL.toNanos();
                    printProgress(String.format(
                            Locale.ROOT,
                            "%s: %d of %d shards, %d documents, %.1f MiB transferred",
                            activity,
                            results.size(),
                            shardCount,
                            documentCount.sum(),
                            throttle.getTotalBytes() / MEBIBYTE));
                }
            }
            return List.copyOf(results.values());
        } finally {
            executor.shutdownNow();
            executor.awaitTermination(1, TimeUnit.MINUTES);
        }
    }

    /** Returns a function that prints its line if the previous one, or this call, is a progress interval ago. */
    public Consumer<Supplier<String>> createProgressPrinter() {
        long[] lastProgressNanos = {System.nanoTime()};
        return line -> {
            if (System.nanoTime() - lastProgressNanos[0] >= PROGRESS_INTERVAL.toNanos()) {
                lastProgressNanos[0] = System.nanoTime();
                printProgress(line.get());
            }
        };
    }

    /** Waits for {@code future}, and throws what its task has thrown. */
    public static <T> T getResult(Future<T> future) throws IOException, InterruptedException {
        try {
            return future.get();
        } catch (ExecutionException exception) {
            if (exception.getCause() instanceof IOException failure) {
                throw failure;
            }
            throw exception.getCause() instanceof RuntimeException failure
                    ? failure
                    : new IllegalStateException(exception.getMessage(), exception);
        }
    }

    private void printProgress(String line) {
        if (settings.printsProgress()) {
            System.err.println(line);
        }
    }
}
