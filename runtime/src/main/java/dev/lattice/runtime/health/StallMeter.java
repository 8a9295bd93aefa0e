package dev.lattice.runtime.health;

import dev.lattice.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Remembers the latest time that an event loop did not run. Without it, a node that was paused would charge its pause to the
 * peer for which it was waiting. See journal/latency-split.md.
 */
public final class StallMeter {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MIN_STALL_NANOS = TICK_NANOS * 3 / 2;

    private final EventLoop loop;
    private long lastRunNanos;
    private long stallStartNanos;
    private long stallEndNanos;
    private boolean isFirstTurn;

    public StallMeter(EventLoop loop) {
        this.loop = loop;
    }

    public void start() {
        lastRunNanos = loop.getNanoTime();
        stallStartNanos = lastRunNanos;
        stallEndNanos = lastRunNanos;
        handleTick();
    }

    /** Returns how much of the time from {@code startNanos} to {@code nowNanos} fell into the latest stall. */
    public long getStallNanosSince(long startNanos, long nowNanos) {
        recordRun(nowNanos);
        return Math.max(0, stallEndNanos - Math.max(stallStartNanos, startNanos));
    }

    /** Returns the longest that a message which is read at {@code nowNanos} may have waited in its socket for a stall. */
    public long getPrecedingStallNanos(long nowNanos) {
        recordRun(nowNanos);
        return nowNanos - stallEndNanos < MIN_STALL_NANOS && stallEndNanos != stallStartNanos
                ? nowNanos - stallStartNanos
                : 0;
    }

    /**
     * Draws the time that a message which is read at {@code nowNanos} has waited for a stall. The loop's first turn after a
     * stall reads what arrived during it, at evenly distributed times. A stall of {@link OutlierDetector#SILENCE_NANOS} is
     * an outage and counts as no wait, because clients and peers have then stopped waiting for this node.
     */
    public long sampleSocketWaitNanos(long nowNanos) {
        recordRun(nowNanos);
        return isFirstTurn && stallEndNanos - stallStartNanos < OutlierDetector.SILENCE_NANOS
                ? nowNanos - loop.getRandom().nextLong(stallStartNanos, stallEndNanos)
                : 0;
    }

    private void handleTick() {
        recordRun(loop.getNanoTime());
        loop.schedule(TICK_NANOS, this::handleTick);
    }

    /** The getters call this too, because a loop that wakes up reads its sockets before it runs its timers. */
    private void recordRun(long nowNanos) {
        if (nowNanos - lastRunNanos >= MIN_STALL_NANOS) {
            stallStartNanos = lastRunNanos;
            stallEndNanos = nowNanos;
            isFirstTurn = true;
            // A timer that is not yet due runs only after the sockets have been read.
            loop.schedule(TimeUnit.MILLISECONDS.toNanos(1), () -> isFirstTurn = false);
        }
        lastRunNanos = Math.max(lastRunNanos, nowNanos);
    }
}
