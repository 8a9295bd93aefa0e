package dev.lattice.runtime.netty;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;

/** Lets input collect while the loop is idle, so that one wakeup handles several messages. A busy loop never sleeps. */
final class PacedSelectStrategy implements SelectStrategy {
    private final long intervalNanos;
    private long lastWakeupNanos = System.nanoTime();

    PacedSelectStrategy(long intervalNanos) {
        this.intervalNanos = intervalNanos;
    }

    @Override
    public int calculateStrategy(IntSupplier pollNow, boolean hasTasks) throws Exception {
        if (hasTasks) {
            return pollNow.get();
        }
        LockSupport.parkNanos(lastWakeupNanos + intervalNanos - System.nanoTime());
        lastWakeupNanos = System.nanoTime();
        return SELECT;
    }
}
