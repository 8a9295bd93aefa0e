package dev.lattice.testkit;

import dev.lattice.runtime.BackgroundExecutor;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Runs each task atomically after a delay, and its callback after another, so that a crash can fall between them. */
final class SimulatedExecutor implements BackgroundExecutor {
    private static final long STALL_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final SimulatedProcess process;
    private final boolean serial;
    private final LongSupplier delayNanos;
    private final BooleanSupplier stalled;
    private final ArrayDeque<Runnable> serialQueue = new ArrayDeque<>();

    SimulatedExecutor(SimulatedProcess process, boolean serial, LongSupplier delayNanos, BooleanSupplier stalled) {
        this.process = process;
        this.serial = serial;
        this.delayNanos = delayNanos;
        this.stalled = stalled;
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
        process.countBackgroundTask();
        Runnable job = () -> {
            Runnable callback = runTask(task, onSuccess, onFailure);
            process.schedule(delayNanos.getAsLong(), () -> completeJob(callback));
        };
        if (serial) {
            serialQueue.add(job);
        }
        if (serialQueue.size() <= 1) {
            startJob(job, delayNanos.getAsLong());
        }
    }

    private <T> Runnable runTask(Supplier<T> task, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
        try {
            T result = process.runBackgroundTask(task);
            return () -> onSuccess.accept(result);
        } catch (RuntimeException exception) {
            return () -> onFailure.accept(exception);
        }
    }

    private void startJob(Runnable job, long startDelayNanos) {
        process.schedule(startDelayNanos, () -> {
            if (stalled.getAsBoolean()) {
                startJob(job, STALL_POLL_NANOS);
            } else {
                job.run();
            }
        });
    }

    private void completeJob(Runnable callback) {
        serialQueue.poll();
        Runnable nextJob = serialQueue.peek();
        if (nextJob != null) {
            startJob(nextJob, delayNanos.getAsLong());
        }
        callback.run();
    }
}
