package dev.lattice.runtime.netty;

import dev.lattice.runtime.BackgroundExecutor;
import dev.lattice.runtime.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A Netty I/O thread as an {@link EventLoop}. Netty would only log what a task throws, so this class passes it to the
 * thread's uncaught exception handler: a server halts rather than continue after a broken invariant.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
    private static final long CLOCK_ORIGIN_NANOS = System.nanoTime();

    private final PacedIoLoop nettyLoop;
    private final List<ExecutorService> threadPools = new CopyOnWriteArrayList<>();

    public NettyEventLoop(String threadName) {
        nettyLoop = new PacedIoLoop(new DefaultThreadFactory(threadName, true));
    }

    /** Lets sockets and other threads' tasks wait until {@code intervalNanos} after the last poll. It is called on the loop. */
    public void setPollInterval(LongSupplier intervalNanos) {
        nettyLoop.setPollInterval(intervalNanos);
    }

    /** Passes {@code failure}, which no state machine can recover from, to the uncaught exception handler. */
    public static void reportUncaughtException(Throwable failure) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    }

    public io.netty.channel.EventLoop getNettyLoop() {
        return nettyLoop;
    }

    /** Creates threads whose callbacks run on this loop, and which end when it closes. */
    public BackgroundExecutor createExecutor(String threadName, int threadCount) {
        return createExecutor(threadName, threadCount, Thread.NORM_PRIORITY);
    }

    /** {@code threadPriority} takes effect only with the JVM options of {@code conf/sequencer-dedicated.jvm}. */
    private BackgroundExecutor createExecutor(String threadName, int threadCount, int threadPriority) {
        ExecutorService threadPool =
                Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory(threadName, true, threadPriority));
        threadPools.add(threadPool);
        return new BackgroundExecutor() {
            @Override
            public BackgroundExecutor createLowPriorityExecutor() {
                return createExecutor(threadName + "-low", threadCount, Thread.MIN_PRIORITY);
            }

            @Override
            public <T> void submit(Supplier<T> task, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
                if (threadPool.isShutdown()) {
                    return;
                }
                threadPool.execute(() -> {
                    try {
                        T result = task.get();
                        execute(() -> onSuccess.accept(result));
                    } catch (RuntimeException exception) {
                        execute(() -> onFailure.accept(exception));
                    }
                });
            }
        };
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime() - CLOCK_ORIGIN_NANOS;
    }

    @Override
    public long getWallClockMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return ThreadLocalRandom.current();
    }

    /** Tasks are dropped once the loop has closed. */
    @Override
    public void execute(Runnable task) {
        try {
            nettyLoop.execute(() -> runTask(task));
        } catch (RejectedExecutionException exception) {
            if (!nettyLoop.isShutdown()) {
                throw exception;
            }
        }
    }

    /** Runs {@code task} on this loop and returns its result. Call it from another thread. */
    public <T> T callAndWait(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, this::execute).join();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        Future<?> future = nettyLoop.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    /** Closes the loop's sockets, and waits for it and for running background tasks. Call it from another thread. */
    @Override
    public void close() {
        nettyLoop.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
        threadPools.forEach(ExecutorService::shutdown);
        try {
            for (ExecutorService threadPool : threadPools) {
                threadPool.awaitTermination(10, TimeUnit.SECONDS);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private static void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error failure) {
            reportUncaughtException(failure);
        }
    }
}
