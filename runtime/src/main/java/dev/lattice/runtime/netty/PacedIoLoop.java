package dev.lattice.runtime.netty;

import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * An I/O thread that limits how often its sockets wake it. A wakeup costs more than handling the keystroke that caused
 * it, and input that is read together is also forwarded together. Timers stay exact. See journal/wakeup-cost.md.
 */
final class PacedIoLoop extends SingleThreadIoEventLoop {
    /** An open or an HTTP request takes several wakeups in a row, which a quiet loop must not delay. */
    private static final int BURST_POLL_COUNT = 32;

    private final long pollIntervalNanos;

    /** When the token bucket allows the next poll. */
    private long nextPollNanos;

    PacedIoLoop(ThreadFactory threadFactory, long pollIntervalNanos) {
        super(null, threadFactory, NettyTransport.createIoHandlerFactory());
        this.pollIntervalNanos = pollIntervalNanos;
    }

    @Override
    protected int runIo() {
        if (pollIntervalNanos > 0 && !hasTasks()) {
            long nowNanos = ticker().nanoTime();
            LockSupport.parkNanos(Math.min(nextPollNanos - nowNanos, delayNanos(nowNanos)));
            nextPollNanos = Math.min(
                            Math.max(nextPollNanos, nowNanos - BURST_POLL_COUNT * pollIntervalNanos),
                            ticker().nanoTime())
                    + pollIntervalNanos;
        }
        return super.runIo();
    }
}
