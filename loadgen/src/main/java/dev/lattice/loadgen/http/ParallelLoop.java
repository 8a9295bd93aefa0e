package dev.lattice.loadgen.http;

import java.util.ArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/** Runs a blocking action for each index of a range, on several threads. */
public final class ParallelLoop {
    private static final long PROGRESS_INTERVAL_SECONDS = 5;
    private static final int MIN_THREAD_COUNT = 2;
    private static final int MAX_THREAD_COUNT = 64;

    private ParallelLoop() {}

    /** Returns the threads for each of {@code processCount} processes that together keep about {@code requestCount} in flight. */
    public static int divideConcurrency(int requestCount, int processCount) {
        return Math.max(MIN_THREAD_COUNT, Math.min(MAX_THREAD_COUNT, requestCount / processCount));
    }

    /** Stops at the first exception, and throws it. Reports the count of started actions every few seconds. */
    public static void forEachIndex(int count, int threadCount, IntConsumer action, IntConsumer onProgress)
            throws InterruptedException {
        var nextIndex = new AtomicInteger();
        ExecutorService threads = Executors.newFixedThreadPool(threadCount);
        Runnable worker = () -> {
            try {
                for (int index = nextIndex.getAndIncrement(); index < count; index = nextIndex.getAndIncrement()) {
                    action.accept(index);
                }
            } finally {
                nextIndex.set(count);
            }
        };
        try {
            var workers = new ArrayList<Future<?>>();
            for (int index = 0; index < threadCount; index++) {
                workers.add(threads.submit(worker));
            }
            threads.shutdown();
            while (!threads.awaitTermination(PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS)) {
                onProgress.accept(Math.min(count, nextIndex.get()));
            }
            for (Future<?> future : workers) {
                future.get();
            }
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(exception);
        } finally {
            threads.shutdownNow();
        }
    }
}
