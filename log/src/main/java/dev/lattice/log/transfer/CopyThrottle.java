package dev.lattice.log.transfer;

import dev.lattice.log.NodeContext;
import dev.lattice.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate of all shard copies that a node receives. The rate falls when chunks take long to write, which means
 * that the copy competes with edits for cores or the disk (journal/shard-copies.md).
 */
final class CopyThrottle {
    /** A chunk delays the next request by this many times the duration of its write. */
    private static final int WRITE_DURATION_FACTOR = 4;

    /** A repair must also finish on a node that stays busy, so the rate falls by at most this factor. */
    private static final int MAX_SLOWDOWN_FACTOR = 4;

    private final NodeContext context;
    private long nextRequestNanos;

    CopyThrottle(NodeContext context) {
        this.context = context;
    }

    /** Returns a task that accounts for a chunk of {@code byteCount} whose write starts now. Run it when that ends. */
    Runnable beginWrite(long byteCount) {
        context.incrementCounter("copy.bytes", (double) byteCount);
        long startNanos = context.getLoop().getNanoTime();
        long minDelayNanos =
                TimeUnit.SECONDS.toNanos(byteCount) / context.settings().copyBytesPerSecond();
        return () -> {
            long writeNanos = context.getLoop().getNanoTime() - startNanos;
            long delayNanos = Math.max(
                    minDelayNanos, Math.min(WRITE_DURATION_FACTOR * writeNanos, MAX_SLOWDOWN_FACTOR * minDelayNanos));
            nextRequestNanos = Math.max(nextRequestNanos, startNanos) + delayNanos;
        };
    }

    void runWhenAllowed(Runnable task) {
        EventLoop loop = context.getLoop();
        loop.schedule(Math.max(0, nextRequestNanos - loop.getNanoTime()), task);
    }
}
