package dev.lattice.log.transfer;

import dev.lattice.log.LogCounter;
import dev.lattice.log.NodeContext;
import dev.lattice.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Limits the rate of all shard copies that a node receives. It falls while heartbeats queue, because edits then do too. */
final class CopyThrottle {
    /** This queueing delay halves the rate. */
    private static final long HALVING_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final double MAX_QUEUEING_SLOWDOWN = 4;

    private final NodeContext context;
    private final LongSupplier getQueueingNanos;
    private long nextRequestNanos;

    CopyThrottle(NodeContext context, LongSupplier getQueueingNanos) {
        this.context = context;
        this.getQueueingNanos = getQueueingNanos;
    }

    void recordBytes(long byteCount) {
        context.incrementCounter(LogCounter.COPY_BYTES, (double) byteCount);
        long nowNanos = context.getLoop().getNanoTime();
        double slowdown =
                Math.min(MAX_QUEUEING_SLOWDOWN, 1 + (double) getQueueingNanos.getAsLong() / HALVING_QUEUEING_NANOS);
        nextRequestNanos = Math.max(nextRequestNanos, nowNanos) + (long) (computeDurationNanos(byteCount) * slowdown);
    }

    /** Returns the duration at the full rate. */
    long computeDurationNanos(long byteCount) {
        return TimeUnit.SECONDS.toNanos(byteCount) / context.settings().copyBytesPerSecond();
    }

    void runWhenAllowed(Runnable task) {
        EventLoop loop = context.getLoop();
        loop.schedule(Math.max(0, nextRequestNanos - loop.getNanoTime()), task);
    }
}
