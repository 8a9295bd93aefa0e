package dev.lattice.log.transfer;

import dev.lattice.log.LogCounter;
import dev.lattice.log.NodeContext;
import dev.lattice.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Limits the rate of all shard copies that a node receives. */
final class CopyThrottle {
    private final NodeContext context;
    private long nextRequestNanos;

    CopyThrottle(NodeContext context) {
        this.context = context;
    }

    void recordBytes(long byteCount) {
        context.incrementCounter(LogCounter.COPY_BYTES, (double) byteCount);
        nextRequestNanos =
                Math.max(nextRequestNanos, context.getLoop().getNanoTime()) + computeDurationNanos(byteCount);
    }

    long computeDurationNanos(long byteCount) {
        return TimeUnit.SECONDS.toNanos(byteCount) / context.settings().copyBytesPerSecond();
    }

    void runWhenAllowed(Runnable task) {
        EventLoop loop = context.getLoop();
        loop.schedule(Math.max(0, nextRequestNanos - loop.getNanoTime()), task);
    }
}
