package dev.lattice.gateway.stream;

import java.util.concurrent.TimeUnit;

/**
 * The delay of flushes that keeps an event loop from spending too much time in socket writes. The longer the delay is
 * already, the larger the share of writes that it tolerates. See journal/flush-tick.md.
 */
final class LoadDelay {
    /** Leaves 80 ms of the promised 200 ms for the rest of an edit's path. */
    static final long MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(120);

    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final double HIGH_WRITE_SHARE = 0.35;
    private static final double LOW_WRITE_SHARE = 0.25;
    private static final double IDLE_WRITE_SHARE = 0.06;
    private static final double EXTRA_SHARE_AT_MAX_DELAY = 0.25;

    private long delayNanos;
    private long windowStartNanos;
    private long windowWriteNanos;

    long getNanos() {
        return delayNanos;
    }

    void recordWriteTime(long writeNanos, long nowNanos) {
        windowWriteNanos += writeNanos;
        long windowNanos = nowNanos - windowStartNanos;
        if (windowNanos < WINDOW_NANOS) {
            return;
        }
        double writeShare = (double) windowWriteNanos / windowNanos;
        double extraShare = EXTRA_SHARE_AT_MAX_DELAY * delayNanos / MAX_NANOS;
        if (writeShare > HIGH_WRITE_SHARE + extraShare) {
            delayNanos = Math.min(delayNanos * 5 / 4 + STEP_NANOS, MAX_NANOS);
        } else if (writeShare < IDLE_WRITE_SHARE) {
            delayNanos = 0;
        } else if (writeShare < LOW_WRITE_SHARE + extraShare) {
            delayNanos = Math.max(0, delayNanos * 7 / 8 - STEP_NANOS / 4);
        }
        windowStartNanos = nowNanos;
        windowWriteNanos = 0;
    }
}
