package dev.lattice.runtime.netty;

import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * An I/O thread that can limit how often input wakes it. A wakeup costs more than handling the keystroke that caused
 * it, and input that is read together is also forwarded together. Timers stay exact. See journal/wakeup-cost.md.
 */
final class PacedIoLoop extends SingleThreadIoEventLoop {
    private volatile LongSupplier pollIntervalNanos = () -> 0;
    private long lastPollNanos;

    PacedIoLoop(ThreadFactory threadFactory) {
        super(null, threadFactory, NettyTransport.createIoHandlerFactory());
    }

    void setPollInterval(LongSupplier intervalNanos) {
        pollIntervalNanos = intervalNanos;
    }

    @Override
    protected int runIo() {
        long intervalNanos = pollIntervalNanos.getAsLong();
        if (intervalNanos > 0 && !hasTasks()) {
            LockSupport.parkNanos(Math.min(lastPollNanos + intervalNanos, deadlineNanos()) - ticker().nanoTime());
            lastPollNanos = ticker().nanoTime();
        }
        return super.runIo();
    }
}
