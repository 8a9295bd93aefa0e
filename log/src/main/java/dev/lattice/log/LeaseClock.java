package dev.lattice.log;

import dev.lattice.runtime.EventLoop;

/**
 * The clock of every timeout in the log. It stops while the event loop does not run, so a node that was paused reads
 * the messages that arrived meanwhile before it declares a peer dead.
 */
public final class LeaseClock {
    private final EventLoop loop;
    private final long maxStepNanos;
    private long lastTickLoopNanos;
    private long lastTickNanos;

    public LeaseClock(EventLoop loop, LogSettings settings) {
        this.loop = loop;
        this.maxStepNanos = 2 * settings.tickIntervalNanos();
        this.lastTickLoopNanos = loop.getNanoTime();
    }

    public long getNanos() {
        return lastTickNanos + Math.min(loop.getNanoTime() - lastTickLoopNanos, maxStepNanos);
    }

    public long getNanosSince(long startNanos) {
        return getNanos() - startNanos;
    }

    void recordTick() {
        lastTickNanos = getNanos();
        lastTickLoopNanos = loop.getNanoTime();
    }
}
